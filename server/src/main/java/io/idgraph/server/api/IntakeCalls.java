package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Refusal;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.server.http.RequestBody;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.EventParser;
import io.idgraph.server.intake.SegmentEnvelope;
import io.idgraph.server.intake.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The ways in for events: the native call, and the paths of the Segment and RudderStack SDKs. */
final class IntakeCalls {
    /** Some Segment SDKs put the key at the end of the body. Their batches stop at 500 KiB. */
    static final int KEYLESS_BYTES_MAX = 1 << 20;

    private static final int BODY_BYTES_MAX = 8 << 20;
    private static final int LONG_BODY_BYTES = 256 << 10;
    private static final long LONG_BODY_WAIT_MILLIS = 500;
    private static final List<String> SEGMENT_BATCH_PATHS = List.of("batch", "import");
    private static final List<String> SEGMENT_EVENT_PATHS =
            List.of("identify", "track", "page", "screen", "group", "alias");

    private final Tenants tenants;
    private final IdentityService service;
    private final Authenticator authenticator;
    private final Metrics metrics;
    private final WriteShedder shedder = new WriteShedder();
    private final LongParses longParses = new LongParses(LONG_BODY_WAIT_MILLIS);

    IntakeCalls(Tenants tenants, Authenticator authenticator, Metrics metrics) {
        this.tenants = tenants;
        this.service = tenants.service();
        this.authenticator = authenticator;
        this.metrics = metrics;
    }

    List<Route> routes() {
        List<Route> routes = new ArrayList<>();
        routes.add(Route.post(Route.TENANT + "/events", Access.WRITE, this::events));
        for (String path : SEGMENT_BATCH_PATHS) {
            routes.add(Route.post("/v1/" + path, Access.SEGMENT, call -> segment(call, EventParser::segmentBatch)));
        }
        for (String path : SEGMENT_EVENT_PATHS) {
            routes.add(Route.post(
                    "/v1/" + path,
                    Access.SEGMENT,
                    call -> segment(call, (parser, _) -> parser.segmentEvent(path.equals("group")))));
        }
        routes.replaceAll(route -> route.asQuick().withBodyUpTo(BODY_BYTES_MAX).withGate(shedder::checkHead));
        return routes;
    }

    private CompletableFuture<Response> events(Call call) {
        String format = Objects.requireNonNullElse(call.text("format"), "native");
        JsonBody.require(format.equals("native") || format.equals("segment"), "format must be native or segment");
        boolean writeKey = Objects.requireNonNull(call.caller()).scope() == KeyScope.WRITE;
        return save(
                call,
                format,
                parser -> format.equals("native") ? parser.nativeEvents(writeKey) : parser.segmentEvents(),
                (submission, outcomes) -> new EventResults(submission, outcomes, writeKey).toResponse());
    }

    private CompletableFuture<Response> segment(Call call, BiFunction<EventParser, SegmentEnvelope, Submission> parse) {
        RequestBody body = call.request().body();
        SegmentEnvelope envelope = new SegmentEnvelope(body.array(), body.length());
        CompletableFuture<Caller> identified = call.caller() != null
                ? completedFuture(call.caller())
                : authenticator.identify(envelope.writeKey(), call.request());
        return identified.thenCompose(caller -> {
            caller.require(Access.SEGMENT, null);
            Call allowed = new Call(call.request(), call.parameters(), caller, caller.tenant());
            body.chargeTo(allowed.tenant());
            return save(allowed, "segment", parser -> parse.apply(parser, envelope), IntakeCalls::segmentAnswer);
        });
    }

    /** The SDKs look at the status alone, but Segment's Java SDK sends the batch again unless it gets an object. */
    private static Response segmentAnswer(Submission submission, @Nullable Outcomes outcomes) {
        int saved = submission.batch().count();
        return Response.json(json -> {
            json.writeBooleanField("success", true);
            json.writeNumberField("saved", saved);
            json.writeNumberField("refused", submission.eventCount() - saved);
        });
    }

    private CompletableFuture<Response> save(
            Call call, String source, Function<EventParser, Submission> parse, Answer answer) {
        return shedder.runOrRefuse(call, () -> parseAndWrite(call, source, parse, answer));
    }

    private CompletableFuture<Response> parseAndWrite(
            Call call, String source, Function<EventParser, Submission> parse, Answer answer) {
        RequestBody body = call.request().body();
        return tenants.withRegion(call, tenant -> {
            long now = System.currentTimeMillis();
            var parser = new EventParser(body.array(), body.length(), tenant.regionOrNull(), now);
            CompletableFuture<Submission> parsed = body.length() < LONG_BODY_BYTES
                    ? completedFuture(parse.apply(parser))
                    : call.request().onOwnThread(longParses.run(call.tenant(), () -> parse.apply(parser)));
            return parsed.thenCompose(submission -> write(call, tenant, submission)
                    .thenApply(outcomes -> {
                        if (!submission.remarks().isEmpty()) {
                            metrics.remarked(submission.remarks());
                            note(call, tenant.entry(), RefusalNotes.of(submission.remarks(), source, now));
                        }
                        return answer.of(submission, outcomes);
                    }));
        });
    }

    private CompletableFuture<@Nullable Outcomes> write(Call call, Tenants.Tenant tenant, Submission submission) {
        call.request().body().replaceWith(submission.bytes());
        if (submission.batch().count() == 0) {
            return completedFuture(null);
        }
        return call.onLoop(() -> service.write(tenant.entry(), tenant.phoneRegion(), submission.batch()))
                .thenApply(outcomes -> {
                    metrics.saved(outcomes);
                    return outcomes;
                });
    }

    private void note(Call call, TenantEntry tenant, List<Refusal> notes) {
        if (!notes.isEmpty()) {
            call.tellLoop(() -> notes.forEach(note -> service.noteRefusal(tenant, note)));
        }
    }

    private interface Answer {
        /** The outcomes are null if every event was refused. */
        Response of(Submission submission, @Nullable Outcomes outcomes);
    }
}
