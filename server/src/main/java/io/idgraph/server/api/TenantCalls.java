package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A tenant's policy and recent refusals. */
record TenantCalls(Tenants tenants) {
    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.PUT, Route.TENANT, Access.TENANT_ADMIN, this::put),
                Route.get(Route.TENANT, Access.READ, this::describe),
                Route.get(Route.TENANT + "/refusals", Access.READ, this::refusals));
    }

    private CompletableFuture<Response> put(Call call) {
        PolicyChange change = PolicyJson.read(JsonBody.read(call, PolicyJson.FIELDS));
        boolean mayCreate = Objects.requireNonNull(call.caller()).isClusterAdmin();
        WriteOrder.Turn turn = WriteOrder.turnOf(call);
        Function<IdentityService, CompletableFuture<TenantInfo>> put =
                service -> turn.take(call.tenant(), () -> service.putTenant(call.tenant(), change));
        return (mayCreate
                        ? call.inTime(limit -> put.apply(tenants.service().within(limit)))
                        : tenants.onLoop(call, (service, _) -> put.apply(service)))
                .thenApply(info -> tenant(call, info));
    }

    private CompletableFuture<Response> describe(Call call) {
        ReadFloors floors = tenants.floors().of(call);
        return tenants.onLoop(
                        call,
                        (service, tenant) -> floors.noting(tenant, service.describe(tenant), TenantInfo::position))
                .thenApply(info -> tenant(call, info));
    }

    private CompletableFuture<Response> refusals(Call call) {
        return tenants.onLoop(call, IdentityService::refusals)
                .thenApply(refusals -> Response.json(json -> JsonParts.objects(json, "refusals", refusals, refusal -> {
                    json.writeNumberField("received_at", refusal.receivedMillis());
                    json.writeStringField("source", refusal.source());
                    json.writeStringField("id", refusal.eventId().isEmpty() ? null : refusal.eventId());
                    json.writeStringField("reason", refusal.reason());
                    if (!refusal.identifier().isEmpty()) {
                        json.writeStringField("identifier", refusal.identifier());
                    }
                })));
    }

    private static Response tenant(Call call, TenantInfo info) {
        return Response.json(json -> {
            json.writeStringField("tenant", call.tenant());
            PolicyJson.write(json, info.policy());
            json.writeNumberField("position", info.position());
            json.writeNumberField("identifiers", info.counts().identifiers());
            json.writeNumberField("profiles", info.counts().profiles());
            json.writeNumberField("held", info.counts().held());
            json.writeNumberField("home", info.home());
            json.writeFieldName("shards");
            json.writeArray(
                    info.shards().stream().mapToInt(Integer::intValue).toArray(),
                    0,
                    info.shards().size());
            JsonParts.objects(json, "notices", info.typesKeptApart(), type -> {
                json.writeStringField("kind", "mostly_shared");
                json.writeStringField("type", type);
                json.writeStringField(
                        "message",
                        "Most new pairs that would join a " + type
                                + " to a profile are held as shared. Name it in one link with the person's login or email, or set the policy weak_joins to any.");
            });
        });
    }
}
