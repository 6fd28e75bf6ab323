package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Upgrades;
import io.idgraph.graph.identifier.Spelling;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.EventParser;
import io.idgraph.server.intake.MixedSubmission;
import io.idgraph.server.intake.Recipient;
import io.idgraph.server.intake.RefusalReason;
import io.idgraph.server.intake.RequestTooLargeException;
import io.idgraph.server.intake.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Takes the events of many tenants in one call. Each tenant's are saved, or not, whatever becomes of the others'. */
final class MixedEventCalls {

    private final Tenants tenants;
    private final EventIntake intake;
    private final WriteShedder shedder = new WriteShedder();

    MixedEventCalls(Tenants tenants, EventIntake intake) {
        this.tenants = tenants;
        this.intake = intake;
    }

    List<Route> routes() {
        return List.of(Route.post("/v1/events", Access.WRITE, this::events)
                .asQuick()
                .withBodyUpTo(EventIntake.BODY_BYTES_MAX)
                .withGate(shedder::checkHead));
    }

    private CompletableFuture<Response> events(Call call) {
        long timeoutMillis = call.timeoutMillis();
        var request = new MixedRequest(call, EventIntake.formatOf(call), intake.nowMillis());
        RequestBody body = call.request().body();
        var parser = new EventParser(body.array(), body.length(), Policy.DEFAULT.spelling(), request.now);
        return shedder.runOrRefuse(
                call,
                () -> intake.parse(
                                call,
                                body.length(),
                                () -> parser.mixedEvents(request, request.isSegment(), EventIntake.hasWriteKey(call)))
                        .thenCompose(mixed -> {
                            body.replaceWith(mixed.bytes());
                            return request.save(mixed, timeoutMillis);
                        }));
    }

    private final class MixedRequest implements MixedSubmission.Tenants<Tenants.Tenant> {
        private final Call call;
        private final String source;
        private final long now;
        private boolean isAnswered;

        MixedRequest(Call call, String source, long now) {
            this.call = call;
            this.source = source;
            this.now = now;
        }

        @Override
        public boolean mayWriteTo(String name) {
            return Api.isTenantName(name)
                    && Objects.requireNonNull(call.caller()).mayUse(name);
        }

        @Override
        public Tenants.@Nullable Tenant known(String name) {
            return tenants.known(name);
        }

        @Override
        public Recipient recipientOf(String name, Tenants.Tenant tenant) {
            return new Recipient(
                    name,
                    tenant.spelling(),
                    isSegment() ? tenants.service().upgradesOf(tenant.entry()) : Upgrades.NONE);
        }

        boolean isSegment() {
            return source.equals("segment");
        }

        CompletableFuture<Response> save(MixedSubmission<Tenants.Tenant> mixed, long timeoutMillis) {
            List<TenantWrite> writes = new ArrayList<>(mixed.parts().size());
            List<TenantWrite> ready = new ArrayList<>(mixed.parts().size());
            List<CompletableFuture<?>> underWay = new ArrayList<>();
            for (MixedSubmission.Part<Tenants.Tenant> part : mixed.parts()) {
                var write = new TenantWrite(part);
                writes.add(write);
                if (part instanceof MixedSubmission.Unparsed<Tenants.Tenant> unparsed) {
                    underWay.add(findAndSend(write, unparsed));
                } else if (write.hasEvents()) {
                    ready.add(write);
                }
            }
            underWay.add(send(ready));
            CompletableFuture<?> all = Futures.all(underWay);
            return call.request().within(timeoutMillis, all.copy()).handle((_, _) -> {
                isAnswered = true;
                List<EventResults.Part> results =
                        writes.stream().map(this::resultOf).toList();
                stopBehindUnsaved(writes);
                if (!all.isDone()) {
                    call.request().body().keepCountedUntil(all, keepOnlyUnfinished(writes));
                }
                return new EventResults(results, mixed.partOfEvent(), EventIntake.hasWriteKey(call)).toResponse();
            });
        }

        /**
         * A short timeout can leave other writes under way, and only this connection keeps the client's next ones behind
         * those. So then it ends only if the client pipelines, as it does after an overload.
         */
        private void stopBehindUnsaved(List<TenantWrite> writes) {
            for (TenantWrite write : writes) {
                boolean isOverloaded = WriteOrder.isOverloaded(write.failure());
                String tenant = isOverloaded || write.isPassedOver() ? write.tenant() : null;
                if (tenant == null) {
                    continue;
                }
                if (isOverloaded || call.hasShortTimeout()) {
                    call.request().ifPipelining(() -> WriteOrder.stopBehind(call.request(), tenant));
                } else {
                    WriteOrder.stopBehind(call.request(), tenant);
                }
            }
        }

        /** Returns how much memory is still held. One late tenant must not keep the others' events in the account. */
        private static long keepOnlyUnfinished(List<TenantWrite> writes) {
            long heldBytes = 0;
            for (TenantWrite write : writes) {
                heldBytes += write.isFinished() ? write.letGo() : write.part.bytes();
            }
            return heldBytes;
        }

        /** One trip to the loop and back, however many tenants there are. */
        private CompletableFuture<?> send(List<TenantWrite> writes) {
            // Cut off at a short timeout, a write would stay in doubt, and nothing could follow it on this connection.
            IdentityService service = tenants.service().within(call.longestLimit());
            WriteOrder.Turn turn = WriteOrder.turnOf(call);
            return call.onLoop(() -> {
                List<CompletableFuture<?>> ends = new ArrayList<>(writes.size());
                writes.forEach(write -> ends.add(write.start(service, turn)));
                return Futures.allEnded(ends);
            });
        }

        private CompletableFuture<?> findAndSend(TenantWrite write, MixedSubmission.Unparsed<Tenants.Tenant> events) {
            return tenants.find(call, events.name())
                    .thenCompose(tenant -> intake.parse(
                                    call, events.json().length, () -> parse(events, recipientOf(events.name(), tenant)))
                            .thenCompose(submission -> {
                                write.part = new MixedSubmission.Parsed<>(tenant, submission);
                                return isAnswered || !write.hasEvents()
                                        ? completedFuture(null)
                                        : send(List.of(write)).thenAccept(_ -> {});
                            }))
                    .exceptionally(thrown -> {
                        write.outcomes = CompletableFuture.failedFuture(thrown);
                        return null;
                    });
        }

        private Submission parse(MixedSubmission.Unparsed<Tenants.Tenant> events, Recipient recipient) {
            var parser = new EventParser(events.json(), events.json().length, recipient, now);
            return isSegment() ? parser.segmentEvents() : parser.nativeEvents(EventIntake.hasWriteKey(call));
        }

        private EventResults.Part resultOf(TenantWrite write) {
            CompletableFuture<Outcomes> outcomes = write.outcomes;
            Future.State state = outcomes == null ? Future.State.RUNNING : outcomes.state();
            Throwable thrown = outcomes != null && state == Future.State.FAILED ? outcomes.exceptionNow() : null;
            return switch (write.part) {
                case MixedSubmission.Strays<Tenants.Tenant>(Submission refused) -> intake.refused(refused);
                case MixedSubmission.Unparsed<Tenants.Tenant> events -> unsaved(judgedWithoutPolicy(events), thrown);
                case MixedSubmission.Parsed<Tenants.Tenant>(Tenants.Tenant tenant, Submission sent) -> {
                    if (!write.hasEvents()) {
                        yield intake.saved(call, tenant.entry(), sent, null, source, now);
                    }
                    yield outcomes != null && state == Future.State.SUCCESS
                            ? intake.saved(call, tenant.entry(), sent, outcomes.resultNow(), source, now)
                            : unsaved(sent, thrown);
                }
            };
        }

        private Submission judgedWithoutPolicy(MixedSubmission.Unparsed<Tenants.Tenant> events) {
            try {
                return parse(events, new Recipient(events.name(), new Spelling(null, false)))
                        .withRefusalsOfEveryPolicy();
            } catch (RequestTooLargeException perhapsOnlyThisWay) {
                return Submission.unjudged(events.eventCount());
            }
        }

        /** Nothing was thrown if time ran out. */
        private EventResults.Part unsaved(Submission sent, @Nullable Throwable thrown) {
            return switch (thrown == null ? 503 : Api.errorOf(thrown).status()) {
                case 404 -> intake.refused(Submission.refusing(sent.eventCount(), RefusalReason.UNKNOWN_TENANT));
                case 413 -> intake.refused(Submission.refusing(sent.eventCount(), RefusalReason.REQUEST_TOO_LARGE));
                case 429 -> new EventResults.Part(sent, null, EventResults.Retry.OVERLOADED);
                default -> new EventResults.Part(sent, null, EventResults.Retry.UNAVAILABLE);
            };
        }
    }

    private static final class TenantWrite {
        private static final MixedSubmission.Part<Tenants.Tenant> NOTHING =
                new MixedSubmission.Strays<>(Submission.unjudged(0));
        private static final int EMPTY_BYTES = 64;

        MixedSubmission.Part<Tenants.Tenant> part;

        /** Set on the loop, and read on the request's thread when time is up, whether or not it has been set. */
        volatile @Nullable CompletableFuture<Outcomes> outcomes;

        private volatile boolean isSent;

        TenantWrite(MixedSubmission.Part<Tenants.Tenant> part) {
            this.part = part;
        }

        boolean hasEvents() {
            return part instanceof MixedSubmission.Parsed<Tenants.Tenant> parsed
                    && parsed.submission().batch().count() > 0;
        }

        @Nullable
        Throwable failure() {
            CompletableFuture<Outcomes> started = outcomes;
            return started != null && started.state() == Future.State.FAILED ? started.exceptionNow() : null;
        }

        /** Whether its events are unavailable without having been sent. */
        boolean isPassedOver() {
            Throwable failure = failure();
            return !isSent && (failure == null || WriteOrder.isUnavailable(failure));
        }

        /** Null if it has nothing to save. */
        @Nullable
        String tenant() {
            return switch (part) {
                case MixedSubmission.Strays<Tenants.Tenant> _ -> null;
                case MixedSubmission.Unparsed<Tenants.Tenant> events -> events.name();
                case MixedSubmission.Parsed<Tenants.Tenant> parsed ->
                    hasEvents() ? parsed.tenant().entry().name() : null;
            };
        }

        boolean isFinished() {
            CompletableFuture<Outcomes> started = outcomes;
            return started != null ? started.isDone() : !hasEvents() && !(part instanceof MixedSubmission.Unparsed);
        }

        /** Returns how much memory is still held. */
        long letGo() {
            part = NOTHING;
            outcomes = null;
            return EMPTY_BYTES;
        }

        /** What it returns does not hold the outcomes, since it is kept until the last tenant's write has ended. */
        CompletableFuture<?> start(IdentityService service, WriteOrder.Turn turn) {
            var parsed = (MixedSubmission.Parsed<Tenants.Tenant>) part;
            Tenants.Tenant tenant = parsed.tenant();
            var started = turn.take(tenant.entry().name(), () -> {
                isSent = true;
                return service.write(
                        tenant.entry(),
                        tenant.spellingCode(),
                        parsed.submission().batch());
            });
            outcomes = started;
            return started.handle((_, _) -> true);
        }
    }
}
