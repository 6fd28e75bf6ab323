package io.idgraph.server.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.Metering;
import io.idgraph.cluster.api.Usage;
import io.idgraph.cluster.api.UsageSurvey;
import io.idgraph.control.api.Quota;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sets quotas, and reports usage. */
record QuotaCalls(Tenants tenants, Metering metering) {
    private static final String EVENTS = "events_per_second";
    private static final String LOOKUPS = "lookups_per_second";
    private static final String IDENTIFIERS = "identifiers";
    private static final long HELD_BYTES_PER_TENANT = 160;

    private record Asked(List<TenantEntry> tenants, UsageSurvey survey) {}

    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.PUT, Route.TENANT + "/quota", Access.CLUSTER_ADMIN, this::put),
                Route.get("/v1/usage", Access.METRICS, this::usage));
    }

    static void write(JsonGenerator json, Quota quota) throws IOException {
        json.writeObjectFieldStart("quota");
        writeLimit(json, EVENTS, quota.eventsPerSecond());
        writeLimit(json, LOOKUPS, quota.lookupsPerSecond());
        writeLimit(json, IDENTIFIERS, quota.identifiers());
        json.writeEndObject();
    }

    private CompletableFuture<Response> put(Call call) {
        JsonNode body = JsonBody.read(call, List.of(EVENTS, LOOKUPS, IDENTIFIERS));
        var change = new Quota(readLimit(body, EVENTS), readLimit(body, LOOKUPS), readLimit(body, IDENTIFIERS));
        WriteOrder.Turn turn = WriteOrder.turnOf(call);
        return tenants.onLoop(
                        call,
                        (_, tenant) -> turn.take(call.tenant(), () -> metering.setQuota(tenant, change, turn.limit())))
                .thenApply(set -> Response.json(json -> {
                    json.writeStringField("tenant", call.tenant());
                    write(json, set.quota());
                    JsonParts.texts(json, "unconfirmed_nodes", set.unconfirmedNodes());
                }));
    }

    private CompletableFuture<Response> usage(Call call) {
        return call.inTime(limit -> {
                    List<TenantEntry> all = tenants.administration().cachedTenants();
                    return metering.usage(limit).thenApply(survey -> new Asked(all, survey));
                })
                .thenCompose(asked -> call.aside(() -> answer(asked)));
    }

    private static Response answer(Asked asked) {
        Map<String, Usage> byName = asked.survey.byName(asked.tenants);
        List<String> unavailable = asked.tenants.stream()
                .filter(tenant -> !tenant.isStandIn() && !byName.containsKey(tenant.name()))
                .map(TenantEntry::name)
                .sorted()
                .toList();
        return Response.json(HELD_BYTES_PER_TENANT * asked.tenants.size(), json -> {
            json.writeObjectFieldStart("tenants");
            for (var tenant : byName.entrySet()) {
                Usage usage = tenant.getValue();
                json.writeObjectFieldStart(tenant.getKey());
                json.writeNumberField("events", usage.events());
                json.writeNumberField("lookups", usage.lookups());
                json.writeNumberField("identifiers", usage.identifiers());
                json.writeNumberField("profiles", usage.profiles());
                json.writeNumberField("bytes", usage.bytes());
                json.writeEndObject();
            }
            json.writeEndObject();
            JsonParts.texts(json, "unavailable", unavailable);
        });
    }

    private static long readLimit(JsonNode body, String field) {
        JsonNode limit = body.path(field);
        if (limit.isMissingNode() || limit.isNull()) {
            return limit.isNull() ? Quota.UNLIMITED : Quota.UNCHANGED;
        }
        JsonBody.require(
                limit.canConvertToExactIntegral()
                        && limit.canConvertToLong()
                        && limit.asLong() >= 0
                        && limit.asLong() <= Quota.LIMIT_MAX,
                field + " must be null or a whole number from 0 to " + Quota.LIMIT_MAX);
        return limit.asLong();
    }

    private static void writeLimit(JsonGenerator json, String field, long limit) throws IOException {
        json.writeObjectField(field, limit == Quota.UNLIMITED ? null : limit);
    }
}
