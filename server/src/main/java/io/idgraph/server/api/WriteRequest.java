package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.ShardWrite;
import io.idgraph.cluster.api.Upgrades;
import io.idgraph.cluster.flow.Door;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.identifier.Normalisation;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.EventParser;
import io.idgraph.server.intake.MultiTenantSubmission;
import io.idgraph.server.intake.Recipient;
import io.idgraph.server.intake.RequestTooLargeException;
import io.idgraph.server.intake.SortedParts;
import io.idgraph.server.intake.Submission;
import io.idgraph.server.intake.TenantTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Parses and saves the events of one request that the door has let in. The tenants that the parser knows share a call to
 * each shard. Any other has a {@link TenantWrite}, and a request for one tenant is just one of those.
 */
final class WriteRequest {
    /** One tenant that uses up the time must not cost the others their profiles. */
    private static final long LATE_LOOKUP_MILLIS = 250;

    /** Lookups end this much before their call, which would else fail though its events are saved. */
    private static final long ANSWER_MILLIS = 100;

    /** Short, since a shard that is late may only be electing its leader. */
    private static final long HANDED_BACK_MILLIS = 500;

    // A flooding tenant's events that come again and again stand in line with its neighbours' new ones.
    private static final long OVER_SHARE_MILLIS = 2_000;
    private static final int OVER_SHARE_RETRY_SECONDS = 3;

    private final Tenants tenants;
    private final EventIntake intake;
    private final Call call;
    private final String source;
    private final Door.Ticket ticket;
    private final ReceiptTime receipt;
    private final long now;
    private final IdentityService service;
    private final WriteOrder.Turn turn;

    // Added to on the loop, and read on the request's thread when time is up.
    private final Set<Integer> shardsSent = ConcurrentHashMap.newKeySet();
    private final Set<String> tenantsSent = ConcurrentHashMap.newKeySet();

    /** Once it is answered: those of the parsed events, and then of each late tenant's. */
    private final List<EventResults.Part> results = new ArrayList<>();

    private boolean isAnswered;
    private boolean isAnyRefused;
    private boolean isOverShare;

    WriteRequest(Tenants tenants, EventIntake intake, Call call, String source, Door.Ticket ticket) {
        this.tenants = tenants;
        this.intake = intake;
        this.call = call;
        this.source = source;
        this.ticket = ticket;
        receipt = intake.receiptTime();
        now = receipt.millis();
        // Cut off at a short timeout, a write would stay in doubt, and nothing could follow it on this connection.
        service = tenants.service().within(call.longestLimit());
        turn = WriteOrder.turnOf(call);
    }

    /** For a JSON array, or JSON Lines, of one tenant's events. */
    static Function<EventParser, Submission> readerOfLists(Call call, String source) {
        boolean asksForStamps = Enrichment.isAsked(call);
        return parser -> source.equals("segment")
                ? parser.askingForStamps(asksForStamps).segmentEvents()
                : parser.askingForStamps(asksForStamps).nativeEvents(EventIntake.hasWriteKey(call));
    }

    /** Fails as the tenant's write does. */
    CompletableFuture<EventResults.Part> saveForOne(Tenants.Tenant tenant, Function<EventParser, Submission> read) {
        if (EventIntake.hasWriteKey(call)) {
            tenants.quotas().checkBeforeLinks(tenant.entry());
        }
        RequestBody body = call.request().body();
        var write = new TenantWrite(call.tenant(), tenant);
        CompletableFuture<EventResults.Part> saved = write.parse(body.array(), body.length(), read)
                .thenCompose(events -> {
                    body.replaceWith(events.bytes());
                    ticket.sending(events.batch().count());
                    return write.send(events)
                            .whenComplete(
                                    (_, thrown) -> ticket.ended(events.batch().count(), failureOf(thrown), 0))
                            .thenApply(outcomes -> intake.saved(call, tenant.entry(), events, outcomes, source, now));
                });
        ticket.closeAfter(saved);
        return saved.thenCompose(part -> {
            var profiles = new Enrichment(tenants, intake.admission().authenticator(), call);
            profiles.add(part, _ -> tenant.entry());
            return profiles.endWithin(call.timeoutMillis() - ANSWER_MILLIS).thenApply(_ -> part);
        });
    }

    private static @Nullable Failure failureOf(@Nullable Throwable thrown) {
        return thrown == null
                ? null
                : Unsaved.after(thrown) == Unsaved.OVERLOADED ? Failure.OVERLOADED : Failure.UNAVAILABLE;
    }

    /**
     * Each tenant's events are saved, or not, whatever becomes of the others'.
     *
     * @param table gives that of the thread that parses
     */
    CompletableFuture<Response> saveForMany(Supplier<TenantTable> table) {
        RequestBody body = call.request().body();
        EventParser parser = parserOf(body.array(), body.length(), new Recipient("", Policy.DEFAULT.spelling()))
                .askingForStamps(Enrichment.isAsked(call));
        Supplier<MultiTenantSubmission> parse = () -> parser.mixedEvents(
                new EventParser.Addressees(
                        table.get(),
                        call.knownTenant(),
                        Api::isTenantName,
                        WriteAdmission.isLarge(call.request()) ? ticket.tenantOverShare() : null),
                source.equals("segment"),
                EventIntake.hasWriteKey(call));
        return intake.parse(call, body.length(), parse).thenCompose(mixed -> {
            body.replaceWith(mixed.bytes());
            return save(mixed, call.timeoutMillis());
        });
    }

    private EventParser parserOf(byte[] json, int length, Recipient recipient) {
        return new EventParser(json, length, recipient, now)
                .from(receipt.originOf(call))
                .atLevel(intake.level());
    }

    private CompletableFuture<Response> save(MultiTenantSubmission mixed, long timeoutMillis) {
        tenants.meant().requireKey(call);
        receipt.requireDated(mixed.parsed());
        if (tenants.meant().followsAnyDeletion(call)) {
            requireNoLaterDeletion(mixed);
        }
        return intake.audit()
                .around(
                        call,
                        mixed.parsed(),
                        event -> mixed.parts()
                                .tenants()[mixed.partOfParsed().getInt(event)]
                                .name(),
                        () -> tenants.quotas()
                                .screen(call, mixed.parts())
                                .thenCompose(allowed -> save(mixed, allowed, timeoutMillis)),
                        _ -> results.getFirst());
    }

    /** Also for a name whose successor this node has yet to find, or only the retry would hear of the deletion, and could not pass it. */
    private void requireNoLaterDeletion(MultiTenantSubmission mixed) {
        Stream.concat(
                        Arrays.stream(mixed.parts().tenants()).map(tenant -> tenant.name()),
                        mixed.unparsed().stream().map(events -> events.name()))
                .forEach(name -> tenants.meant().requireNoLaterDeletion(call, name));
    }

    private CompletableFuture<Response> save(MultiTenantSubmission mixed, SortedParts allowed, long timeoutMillis) {
        ticket.sending(mixed.pileOfEvent().size());
        List<ShardWrite> screened = withinShare(allowed, mixed.skipped()).writes();
        List<ShardWrite> writes = new ArrayList<>(screened.size());
        for (ShardWrite write : screened) {
            if (write.done().isDone()) {
                ticket.dropped(write.eventCount(0));
                stopBehind(write.tenant(0).name(), false, write.failure(0));
            } else {
                writes.add(write);
            }
        }
        writes.forEach(write -> write.reportTo(ticket));
        List<LateTenant> late = mixed.unparsed().stream().map(LateTenant::new).toList();
        List<CompletableFuture<?>> underWay = new ArrayList<>();
        // These hold no events or outcomes, since they are kept until the last tenant's write has ended.
        late.forEach(tenant -> underWay.add(tenant.outcomes.handle((_, _) -> true)));
        underWay.add(call.onLoop(() -> send(writes)));
        CompletableFuture<?> all = Futures.all(underWay);
        ticket.closeAfter(all);
        return call.request()
                .within(timeoutMillis, all.copy())
                .handle((_, _) -> {
                    isAnswered = true;
                    results.add(MultiTenantResults.of(mixed, intake, call, source, now));
                    late.forEach(tenant -> results.add(tenant.result()));
                    if (mixed.skipped() != null) {
                        results.add(resultOf(mixed.skipped(), mixed.parts()));
                    }
                    writes.forEach(this::stopBehindUnsaved);
                    if (!all.isDone()) {
                        call.request().body().keepCountedUntil(all, unfinishedBytes(writes, late));
                    }
                    return true;
                })
                .thenCompose(_ -> enrich(mixed, late, timeoutMillis))
                .thenCompose(_ -> answer(mixed, timeoutMillis));
    }

    /** Only parsing shows whose events these are, so a sender that sends them again at once could keep the parser busy. */
    private CompletableFuture<Response> answer(MultiTenantSubmission mixed, long timeoutMillis) {
        boolean isAllHandedBack = isAnyRefused
                && WriteAdmission.isLarge(call.request())
                && mixed.unparsed().isEmpty()
                && mixed.parts().areAllOverloaded();
        if (!isAllHandedBack) {
            return completedFuture(responseTo(mixed.pileOfEvent(), 1));
        }
        long millis = Math.min(isOverShare ? OVER_SHARE_MILLIS : HANDED_BACK_MILLIS, timeoutMillis / 2)
                - call.request().ageMillis();
        CompletableFuture<?> pause = call.request().sleep(Math.max(0, millis));
        int retrySeconds = isOverShare ? OVER_SHARE_RETRY_SECONDS : 1;
        int events = mixed.pileOfEvent().size();
        if (!mixed.parsed().remarks().isEmpty() || !mixed.parts().areAllToBeSent()) {
            return pause.thenApply(_ -> responseTo(mixed.pileOfEvent(), retrySeconds));
        }
        // Hundreds of requests pause at once. Had they kept their events, those would fill the old generation.
        results.clear();
        results.add(new EventResults.Part(Submission.unjudged(events), null, _ -> Unsaved.OVERLOADED.place()));
        return pause.thenApply(_ -> responseTo(IntArrayList.wrap(new int[events]), retrySeconds));
    }

    private Response responseTo(IntList pileOfEvent, int retrySeconds) {
        Response response = new EventResults(results, pileOfEvent, EventIntake.hasWriteKey(call))
                .toResponse(intake::countHandedBack);
        return isAnyRefused ? response.withHeader("retry-after", Integer.toString(retrySeconds)) : response;
    }

    /** A tenant that holds too much of the door's credit has the largest part of most requests. */
    private SortedParts withinShare(SortedParts parts, MultiTenantSubmission.@Nullable Skipped skipped) {
        if (skipped != null) {
            int unended = parts.unendedEvents(skipped.part());
            ticket.skipped(parts.tenants()[skipped.part()].name(), unended + skipped.eventCount());
            ticket.dropped(skipped.eventCount());
            // Its quota or its size may have ended it already.
            return unended > 0 ? handBack(parts, skipped.part()) : parts;
        }
        int largest = parts.largest();
        ShardWrite write = largest < 0 ? null : parts.writeOfPart()[largest];
        if (write == null || write.isUrgent(parts.placeInWrite()[largest])) {
            return parts;
        }
        if (!ticket.admitsLargestPart(parts.tenants()[largest].name(), parts.unendedEvents(largest))) {
            return handBack(parts, largest);
        }
        var _ = write.done().thenRun(ticket::largestPartEnded);
        return parts;
    }

    private SortedParts handBack(SortedParts parts, int part) {
        isOverShare = true;
        var refusal = new ServiceException(Failure.OVERLOADED, "the tenant is sending more than its share");
        return parts.without(Map.of(part, refusal));
    }

    /** They share the fate of the part that they would have been in. */
    private static EventResults.Part resultOf(MultiTenantSubmission.Skipped skipped, SortedParts parts) {
        ShardWrite write = parts.writeOfPart()[skipped.part()];
        Unsaved why =
                write == null ? Unsaved.TOO_LARGE : Unsaved.after(write.failure(parts.placeInWrite()[skipped.part()]));
        return new EventResults.Part(Submission.unjudged(skipped.eventCount()), null, _ -> why.place());
    }

    private CompletableFuture<?> enrich(MultiTenantSubmission mixed, List<LateTenant> late, long timeoutMillis) {
        var profiles = new Enrichment(tenants, intake.admission().authenticator(), call);
        profiles.add(
                results.getFirst(),
                event -> mixed.parts().tenants()[mixed.partOfParsed().getInt(event)]);
        for (int i = 0; i < late.size(); i++) {
            LateTenant.Parsed parsed = late.get(i).parsed;
            if (parsed != null) {
                profiles.add(results.get(i + 1), _ -> parsed.tenant().entry());
            }
        }
        return profiles.endWithin(Math.max(timeoutMillis, call.request().ageMillis() + LATE_LOOKUP_MILLIS));
    }

    /** On the loop. */
    private CompletableFuture<?> send(List<ShardWrite> writes) {
        List<ShardWrite> piecemeal = new ArrayList<>();
        for (ShardWrite write : writes) {
            if (write.shard() != ShardWrite.NO_SHARD && turn.takeAll(write)) {
                shardsSent.add(write.shard());
                service.writeTogether(write, turn.limit().millisLeft());
            } else {
                piecemeal.add(write);
            }
        }
        piecemeal.forEach(this::sendEachPart);
        return Futures.allEnded(writes.stream().map(ShardWrite::done).toList());
    }

    private void sendEachPart(ShardWrite write) {
        for (int part = 0; part < write.parts(); part++) {
            var tenant = write.tenant(part);
            var spelling = write.spelling(part);
            var events = write.events(part);
            write.endWith(part, sendInTurn(tenant.name(), () -> service.write(tenant, spelling, events)));
        }
        write.dropCall();
    }

    private CompletableFuture<Outcomes> sendInTurn(String tenant, Supplier<CompletableFuture<Outcomes>> write) {
        return turn.take(tenant, () -> {
            tenantsSent.add(tenant);
            return write.get();
        });
    }

    private void stopBehindUnsaved(ShardWrite write) {
        boolean isSent = shardsSent.contains(write.shard());
        for (int part = 0; part < write.parts(); part++) {
            if (!write.hasEnded(part) || write.failure(part) != null) {
                stopBehind(write.tenant(part).name(), isSent, write.failure(part));
                tenants.quotas().noteFailure(write.tenant(part), write.failure(part));
            }
        }
    }

    /**
     * A short timeout can leave other writes under way, and only this connection keeps the client's next ones behind
     * those. So then it does not end at once.
     *
     * @param failure null if the tenant's write has not ended
     */
    private void stopBehind(String tenant, boolean isSentWithOthers, @Nullable Throwable failure) {
        isAnyRefused |= WriteOrder.isOverloaded(failure);
        boolean isPassedOver = !isSentWithOthers
                && !tenantsSent.contains(tenant)
                && (failure == null || WriteOrder.isUnavailable(failure));
        if (isPassedOver && call.hasShortTimeout()) {
            WriteOrder.stopAndLinger(call.request(), tenant);
        } else if (isPassedOver || WriteOrder.isOverloaded(failure)) {
            WriteOrder.stopBehind(call.request(), tenant);
        }
    }

    /** One late tenant must not keep the others' events in the account. */
    private static long unfinishedBytes(List<ShardWrite> writes, List<LateTenant> late) {
        long bytes = 0;
        for (ShardWrite write : writes) {
            bytes += write.done().isDone() ? 0 : write.bytes();
        }
        for (LateTenant tenant : late) {
            bytes += tenant.outcomes.isDone() ? 0 : tenant.events.bytes();
        }
        return bytes;
    }

    /** One tenant's events, from their JSON to their outcomes. */
    private final class TenantWrite {
        private final String name;
        private final Tenants.Tenant tenant;

        TenantWrite(String name, Tenants.Tenant tenant) {
            this.name = name;
            this.tenant = tenant;
        }

        CompletableFuture<Submission> parse(byte[] json, int length, Function<EventParser, Submission> read) {
            Upgrades upgrades = source.equals("segment") ? service.upgradesOf(tenant.entry()) : Upgrades.NONE;
            EventParser parser = parserOf(json, length, new Recipient(name, tenant.spelling(), upgrades));
            return intake.parse(call, length, () -> receipt.requireDated(read.apply(parser)));
        }

        /** Gives null if there was nothing to send, or the request has been answered meanwhile. */
        CompletableFuture<@Nullable Outcomes> send(Submission events) {
            return intake.audit()
                    .around(
                            call,
                            events,
                            _ -> name,
                            () -> sendBatch(events.batch()),
                            saved -> new EventResults.Part(events, saved));
        }

        private CompletableFuture<@Nullable Outcomes> sendBatch(EventBatch batch) {
            if (isAnswered || batch.count() == 0) {
                return completedFuture(null);
            }
            Supplier<CompletableFuture<Outcomes>> write =
                    () -> service.write(tenant.entry(), tenant.spellingCode(), batch);
            return tenants.quotas()
                    .write(call, tenant.entry(), batch, () -> call.onLoop(() -> sendInTurn(name, write)));
        }
    }

    /** The write of a tenant that has to be looked up first. The others do not wait for that. */
    private final class LateTenant {
        private final MultiTenantSubmission.Unparsed events;
        private final CompletableFuture<@Nullable Outcomes> outcomes;
        private @Nullable Parsed parsed;

        private record Parsed(Tenants.Tenant tenant, Submission submission) {}

        LateTenant(MultiTenantSubmission.Unparsed events) {
            this.events = events;
            outcomes = tenants.find(call, events.name()).thenCompose(tenant -> {
                var write = new TenantWrite(events.name(), tenant);
                return write.parse(events.json(), events.json().length, readerOfLists(call, source))
                        .thenCompose(submission -> {
                            parsed = new Parsed(tenant, submission);
                            return write.send(submission);
                        });
            });
        }

        EventResults.Part result() {
            if (parsed != null && outcomes.state() == Future.State.SUCCESS) {
                return intake.saved(call, parsed.tenant.entry(), parsed.submission, outcomes.resultNow(), source, now);
            }
            Throwable thrown = outcomes.isDone() ? outcomes.exceptionNow() : null;
            stopBehind(events.name(), false, thrown);
            Unsaved why = Unsaved.after(thrown);
            return why.refusal() != null
                    ? intake.refused(Submission.refusing(events.eventCount(), why.refusal()))
                    : new EventResults.Part(
                            parsed != null ? parsed.submission : judgedWithoutPolicy(), null, _ -> why.place());
        }

        private Submission judgedWithoutPolicy() {
            try {
                var recipient = new Recipient(events.name(), new Normalisation(null, false));
                EventParser parser = parserOf(events.json(), events.json().length, recipient);
                return readerOfLists(call, source).apply(parser).withCertainRefusals(receipt.isSure());
            } catch (RequestTooLargeException perhapsOnlyThisWay) {
                return Submission.unjudged(events.eventCount());
            }
        }
    }
}
