package io.idgraph.server.api;

import static java.util.Collections.nCopies;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Refusal;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.identifier.Flaw;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.graph.result.Status;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.EventParser;
import io.idgraph.server.intake.MalformedJsonException;
import io.idgraph.server.intake.RefusalReason;
import io.idgraph.server.intake.Remark;
import io.idgraph.server.intake.SegmentCall;
import io.idgraph.server.intake.SegmentEnvelope;
import io.idgraph.server.intake.Submission;
import io.idgraph.server.intake.TenantTable;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ways in for events: the native calls, and the paths of the Segment and RudderStack SDKs. */
final class IntakeCalls {
    /** Some Segment SDKs put the key at the end of the body. Their batches stop at 500 KiB. */
    static final int KEYLESS_BYTES_MAX = 1 << 20;

    private static final List<String> SEGMENT_BATCH_PATHS = List.of("batch", "b", "import");

    private static final Set<Flaw> NAMING_NOBODY = Set.of(Flaw.PLACEHOLDER, Flaw.NOT_READ, Flaw.EMPTY);

    private final Tenants tenants;
    private final IdentityService service;
    private final Authenticator authenticator;
    private final Metrics metrics;
    private final WriteAdmission admission;
    private final EventIntake intake;
    private final ErasureArchival archival;
    private final ThreadLocal<TenantTable> tables;

    IntakeCalls(
            Tenants tenants, Authenticator authenticator, Metrics metrics, EventIntake intake, BackupService backups) {
        archival = new ErasureArchival(backups);
        this.intake = intake;
        admission = intake.admission();
        this.tenants = tenants;
        this.service = tenants.service();
        this.authenticator = authenticator;
        this.metrics = metrics;
        tables = ThreadLocal.withInitial(() -> new TenantTable(new KnownTenants(tenants)));
    }

    List<Route> routes() {
        List<Route> routes = new ArrayList<>();
        routes.add(Route.post(Route.TENANT + "/events", Access.WRITE, this::events));

        routes.add(Route.post("/v1/events", Access.WRITE, this::eventsOfMany));
        for (String path : SEGMENT_BATCH_PATHS) {
            routes.add(sdkRoute(path, EventParser::segmentBatch));
        }
        // With the key in its head, a batch need not share the room of callers who have shown none.
        for (String path : List.of("batch", "b")) {
            routes.add(sdkRoute("keyed/{key}/" + path, EventParser::segmentBatch));
        }
        for (SegmentCall type : EnumSet.complementOf(EnumSet.of(SegmentCall.UNKNOWN))) {
            routes.add(sdkRoute(type.name().toLowerCase(Locale.ROOT), (parser, _) -> parser.segmentEvent(type)));
        }
        routes.replaceAll(route -> route.asQuick().withBodyUpTo(EventIntake.BODY_BYTES_MAX));
        return routes;
    }

    private Route sdkRoute(String path, BiFunction<EventParser, SegmentEnvelope, Submission> parse) {
        return Route.post("/v1/" + path, Access.SEGMENT, call -> segment(call, parse))
                .withGate(call -> {
                    noteLossOf(call);
                    call.request().answerStallAsOverload();
                });
    }

    private CompletableFuture<Response> events(Call call) {
        String format = EventIntake.formatOf(call);
        boolean writeKey = EventIntake.hasWriteKey(call);
        return save(call, format, WriteRequest.readerOfLists(call, format), (tenant, saved) -> {
            var results = new EventResults(List.of(saved), null, writeKey);
            return ErasureArchival.isAwaitedBy(saved)
                    ? archival.await(call, tenant, Objects.requireNonNull(saved.outcomes()))
                            .thenApply(isArchived -> results.withErasuresArchived(isArchived.orElse(null))
                                    .toResponse())
                    : completedFuture(results.toResponse());
        });
    }

    private CompletableFuture<Response> eventsOfMany(Call call) {
        String format = EventIntake.formatOf(call);
        return admission.run(
                call, ticket -> new WriteRequest(tenants, intake, call, format, ticket).saveForMany(tables::get));
    }

    private CompletableFuture<Response> segment(Call call, BiFunction<EventParser, SegmentEnvelope, Submission> parse) {
        RequestBody body = call.request().body();
        SegmentEnvelope envelope;
        try {
            envelope = new SegmentEnvelope(body.array(), body.length());
        } catch (MalformedJsonException malformed) {
            String key = call.caller() == null ? SegmentEnvelope.salvageWriteKey(body.array(), body.length()) : null;
            return key == null ? failedFuture(malformed) : allow(call, key).thenCompose(_ -> failedFuture(malformed));
        }
        return allow(call, call.caller() == null ? envelope.writeKey() : null)
                .thenCompose(allowed -> save(
                        allowed,
                        "segment",
                        parser -> parse.apply(parser, envelope),
                        (tenant, saved) -> completedFuture(segmentAnswer(call, tenant, saved))));
    }

    private CompletableFuture<Call> allow(Call call, @Nullable String keyInBody) {
        CompletableFuture<Caller> identified = call.caller() != null
                ? completedFuture(call.caller())
                : authenticator.identify(keyInBody, call.request());
        return identified.thenApply(caller -> {
            caller.require(Access.SEGMENT, null);
            Call allowed = new Call(call.request(), call.parameters(), caller, caller.tenant());
            noteLossOf(allowed);
            call.request().body().chargeTo(allowed.tenant(), caller.rank());
            return allowed;
        });
    }

    /** An SDK drops a batch that gets 400 or 413, and tells nobody but its own log. */
    private void noteLossOf(Call call) {
        call.request().onAnswer(status -> {
            if (status != 400 && status != 413) {
                return;
            }
            var reason = status == 400 ? RefusalReason.MALFORMED_REQUEST : RefusalReason.REQUEST_TOO_LARGE;
            List<Remark> whole = List.of(new Remark(0, null, reason, List.of()));
            metrics.remarked(whole);
            if (call.knownTenant() != null) {
                Refusal note = RefusalNotes.of(
                                whole, "segment", intake.receiptTime().millis())
                        .getFirst();
                Futures.detach(call.onLoop(
                        () -> service.tenant(call.tenant()).thenAccept(entry -> service.noteRefusal(entry, note))));
            }
        });
    }

    /**
     * The SDKs look at the status alone, so 200 must mean that nothing was lost. They report a 400 without retrying it.
     * Segment's Java SDK sends the batch again unless it gets an object.
     */
    private Response segmentAnswer(Call call, TenantEntry tenant, EventResults.Part saved) {
        Submission submission = saved.submission();
        Outcomes outcomes = saved.outcomes();
        long aliasesAlone = count(outcomes, Status.ALIASES_ALONE);
        if (aliasesAlone > 0) {
            var remark = new Remark(0, null, RefusalReason.ALIASES_ALONE, List.of());
            intake.remarked(
                    call,
                    tenant,
                    nCopies((int) aliasesAlone, remark),
                    "segment",
                    intake.receiptTime().millis());
        }
        long refused = aliasesAlone
                + submission.remarks().stream().filter(Remark::isRefused).count();
        long held = count(outcomes, Status.HELD);
        long expired = count(outcomes, Status.EXPIRED);
        RefusalReason loss = firstError(submission);
        JsonFields counts = json -> {
            json.writeBooleanField("success", loss == null);
            json.writeNumberField("saved", submission.eventCount() - held - expired - refused);
            json.writeNumberField("held", held);
            json.writeNumberField("refused", refused);
            if (expired > 0) {
                json.writeNumberField("expired", expired);
            }
        };
        if (loss == null) {
            return Response.json(counts);
        }
        // Each event is listed already, with its own reason.
        call.request().onAnswer(_ -> {});
        String why = "one was refused as " + loss.code() + ": " + loss.explanation();
        HttpError error = outcomes == null
                ? HttpError.malformed("no event was saved; " + why)
                : new HttpError(400, "partly_refused", "only the valid events were saved; " + why);
        return error.toResponse(counts);
    }

    private static long count(@Nullable Outcomes outcomes, Status status) {
        return outcomes == null
                ? 0
                : IntStream.range(0, outcomes.count())
                        .filter(event -> outcomes.status(event) == status)
                        .count();
    }

    /** An event that names nobody is no error: it has nothing to save. */
    private static @Nullable RefusalReason firstError(Submission submission) {
        return submission.remarks().stream()
                .filter(Remark::isRefused)
                .filter(remark -> remark.refusal() != RefusalReason.NO_IDENTIFIERS
                        || !remark.ignored().stream().allMatch(left -> NAMING_NOBODY.contains(left.flaw())))
                .findFirst()
                .map(Remark::refusal)
                .orElse(null);
    }

    private CompletableFuture<Response> save(
            Call call,
            String source,
            Function<EventParser, Submission> read,
            BiFunction<TenantEntry, EventResults.Part, CompletableFuture<Response>> answer) {
        return admission.run(
                call,
                ticket -> tenants.withSpelling(
                        call,
                        tenant -> new WriteRequest(tenants, intake, call, source, ticket)
                                .saveForOne(tenant, read)
                                .thenCompose(saved -> answer.apply(tenant.entry(), saved))));
    }
}
