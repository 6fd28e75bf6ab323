package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.AuditEntry;
import io.idgraph.cluster.api.AuditEntry.Kind;
import io.idgraph.cluster.api.AuditService;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.Futures;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.JsonFields;
import io.idgraph.server.http.Request;
import io.idgraph.server.http.Response;
import io.idgraph.server.intake.Submission;
import io.idgraph.wire.ByteWriter;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Leaves the audit's entries for calls. Nothing in them comes from a request but a tenant's name and the actor. */
final class AuditTrail {
    private static final String OK = "ok";
    private static final String REFUSED = "refused";
    private static final String FORBIDDEN = "forbidden";
    private static final Set<String> AUDITED_READS = Set.of("export", "getSubject", "readLog", "readRemains");
    private static final Set<String> POSTED_READS = Set.of("readChangesAcrossTenants", "listRetractions");
    private static final Set<String> WITH_TENANT_IN_BODY = Set.of("beginRestore", "backUpNow");

    private static final long WAIT_MILLIS = 1_000;

    /** It fits between the end of a call's time and the 8 seconds that are promised. */
    private static final long OVERTIME_MILLIS = 500;

    /** Ascending, so that one node's entries of a millisecond keep their order. */
    private static final AtomicLong IDS = new AtomicLong(new SecureRandom().nextLong() >>> 2);

    private final AuditService audit;
    private final Administration administration;

    private record Subject(@Nullable String tenant, Op op) {}

    AuditTrail(AuditService audit, Administration administration) {
        this.audit = audit;
        this.administration = administration;
    }

    /** Calls that send events have entries for their ops instead. */
    private static boolean covers(Route route, String operation) {
        return route.isGet()
                ? AUDITED_READS.contains(operation)
                : !route.kind().isQuick() && !POSTED_READS.contains(operation);
    }

    /** For a call that is turned away by its head. */
    void noteForbidden(Route route, String operation, Request request, Caller caller, @Nullable String tenant) {
        if (covers(route, operation) || route.access() == Access.WRITE) {
            countForbidden(request, caller, tenant, operation, 1);
        }
    }

    CompletableFuture<Response> around(
            Route route, String operation, Call call, Supplier<CompletableFuture<Response>> work) {
        Caller caller = call.caller();
        if (caller == null || !covers(route, operation)) {
            return work.get();
        }
        String tenant = WITH_TENANT_IN_BODY.contains(operation) ? tenantInBody(call) : call.knownTenant();
        Kind kind = route.isGet() ? Kind.READS : Kind.CHANGES;
        AuditEntry begun = entry(
                audit.nowMillis(),
                tenant,
                1,
                AuditEntry.UNKNOWN,
                detailsOf(caller, operation, call.request().actor()));
        return between(
                call,
                kind,
                List.of(begun),
                work,
                (response, thrown) -> List.of(begun.with(
                        1,
                        statusOf(
                                thrown == null
                                        ? response.status().code()
                                        : Api.errorOf(thrown).status()))));
    }

    /**
     * Has one entry for each tenant and op among events that are not all links.
     *
     * @param tenantOf by an event's index
     * @param resultsOf gives what has become of those events, once the work is done
     */
    <T extends @Nullable Object> CompletableFuture<T> around(
            Call call,
            Submission events,
            IntFunction<String> tenantOf,
            Supplier<CompletableFuture<T>> work,
            Function<T, EventResults.Part> resultsOf) {
        if (events.decisions().isEmpty()) {
            return work.get();
        }
        Caller caller = Objects.requireNonNull(call.caller());
        Map<Subject, List<Submission.Decision>> allowed = new LinkedHashMap<>();
        Map<Subject, List<Submission.Decision>> forbidden = new LinkedHashMap<>();
        for (Submission.Decision each : events.decisions()) {
            (each.isForbidden() ? forbidden : allowed)
                    .computeIfAbsent(new Subject(tenantOf.apply(each.index()), each.op()), _ -> new ArrayList<>())
                    .add(each);
        }
        forbidden.forEach((subject, all) ->
                countForbidden(call.request(), caller, subject.tenant, subject.op.text(), all.size()));
        long now = audit.nowMillis();
        Map<AuditEntry, List<Submission.Decision>> begun = new LinkedHashMap<>();
        allowed.forEach((subject, all) -> begun.put(
                entry(
                        now,
                        subject.tenant,
                        all.size(),
                        AuditEntry.UNKNOWN,
                        detailsOf(caller, subject.op.text(), call.request().actor())),
                all));
        return between(
                call,
                Kind.CHANGES,
                List.copyOf(begun.keySet()),
                work,
                (done, thrown) -> begun.entrySet().stream()
                        .map(each -> each.getKey()
                                .with(
                                        each.getKey().count(),
                                        thrown == null
                                                ? statusOf(each.getValue(), resultsOf.apply(done))
                                                : statusOf(Api.errorOf(thrown).status())))
                        .toList());
    }

    private <T extends @Nullable Object> CompletableFuture<T> between(
            Call call,
            Kind kind,
            List<AuditEntry> begun,
            Supplier<CompletableFuture<T>> work,
            BiFunction<T, @Nullable Throwable, List<AuditEntry>> outcome) {
        // The wait must leave a call with a short timeout most of its time.
        CompletableFuture<T> done = Futures.attempt(
                        () -> save(call, kind, begun, Math.min(WAIT_MILLIS, call.timeoutMillis() / 4)))
                .thenCompose(_ -> work.get());
        return done.handle(outcome)
                .thenCompose(ended ->
                        save(call, kind, ended, Math.clamp(call.limit().millisLeft(), OVERTIME_MILLIS, WAIT_MILLIS)))
                .thenCompose(_ -> done);
    }

    /** It never fails, since no erasure or recovery may wait for the audit. */
    private CompletableFuture<Boolean> save(Call call, Kind kind, List<AuditEntry> entries, long waitMillis) {
        if (entries.isEmpty() || !audit.isOn()) {
            return completedFuture(true);
        }
        Request request = call.request();
        return request.within(
                        request.ageMillis() + waitMillis,
                        call.onLoop(() -> audit.save(kind, entries).thenApply(_ -> true)))
                .exceptionally(_ -> false);
    }

    private void countForbidden(Request request, Caller caller, @Nullable String named, String action, int count) {
        if (audit.isOn()) {
            long now = audit.nowMillis();
            // Any other name is only the caller's text.
            String tenant = named != null && administration.cachedTenant(named) != null ? named : null;
            audit.countForbidden(
                    entry(now, tenant, count, FORBIDDEN, detailsOf(caller, action, request.actor())),
                    entry(now, null, count, FORBIDDEN, detailsOf(caller, action, null)));
        }
    }

    private static AuditEntry entry(long at, @Nullable String tenant, int count, String status, String details) {
        return new AuditEntry(at, IDS.incrementAndGet(), tenant, count, status, details);
    }

    private String detailsOf(Caller caller, String action, @Nullable String actor) {
        KeyEntry key = caller.isClusterAdmin() ? null : administration.cachedKey(caller.key());
        JsonFields fields = json -> {
            json.writeStringField("action", action);
            json.writeStringField("node", audit.node());
            json.writeStringField("key_id", caller.at(0).keyId());
            json.writeStringField("key_name", key == null || key.name().isEmpty() ? null : key.name());
            json.writeStringField("actor", actor);
        };
        var object = new ByteWriter();
        fields.appendTo(object);
        return new String(object.array(), 1, object.size() - 2, UTF_8);
    }

    private static @Nullable String tenantInBody(Call call) {
        try {
            JsonNode name = JsonBody.read(call).path("tenant");
            return name.isTextual() && Api.isTenantName(name.asText()) ? name.asText() : null;
        } catch (HttpError malformed) {
            return null;
        }
    }

    /** A 503 does not say whether the call has acted. */
    private static String statusOf(int httpStatus) {
        return httpStatus < 400 ? OK : httpStatus == 403 ? FORBIDDEN : httpStatus < 500 ? REFUSED : AuditEntry.UNKNOWN;
    }

    private static String statusOf(List<Submission.Decision> events, EventResults.Part results) {
        List<String> statuses = events.stream()
                .map(each -> each.indexInBatch() < 0 ? REFUSED : statusOf(each.indexInBatch(), results))
                .distinct()
                .toList();
        return statuses.size() == 1
                ? statuses.getFirst()
                : statuses.contains(AuditEntry.UNKNOWN) ? AuditEntry.UNKNOWN : "partial";
    }

    private static String statusOf(int indexInBatch, EventResults.Part results) {
        int place = results.places().applyAsInt(indexInBatch);
        if (place < 0) {
            return Unsaved.at(place) == Unsaved.UNAVAILABLE ? AuditEntry.UNKNOWN : REFUSED;
        }
        return EventResults.isRefusal(Objects.requireNonNull(results.outcomes()).status(place)) ? REFUSED : OK;
    }
}
