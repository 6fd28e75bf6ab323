package io.idgraph.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** A tenant's policy, keys and recent refusals. */
record TenantCalls(Tenants tenants, Authenticator authenticator) {
    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.PUT, Route.TENANT, Access.TENANT_ADMIN, this::put),
                Route.get(Route.TENANT, Access.READ, this::describe),
                Route.get(Route.TENANT + "/refusals", Access.READ, this::refusals),
                Route.post(Route.TENANT + "/keys", Access.TENANT_ADMIN, this::createKey),
                Route.get(Route.TENANT + "/keys", Access.TENANT_ADMIN, this::listKeys),
                Route.of(HttpMethod.DELETE, Route.TENANT + "/keys/{key_id}", Access.TENANT_ADMIN, this::revokeKey),
                Route.get("/v1/key", Access.ANY_KEY, TenantCalls::ownKey));
    }

    private CompletableFuture<Response> put(Call call) {
        PolicyChange change = PolicyJson.read(JsonBody.read(call, PolicyJson.FIELDS));
        return call.onLoop(() -> tenants.service().putTenant(call.tenant(), change))
                .thenApply(info -> tenant(call, info));
    }

    private CompletableFuture<Response> describe(Call call) {
        return tenants.onLoop(call, tenants.service()::describe).thenApply(info -> tenant(call, info));
    }

    private CompletableFuture<Response> refusals(Call call) {
        return tenants.onLoop(call, tenants.service()::refusals)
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

    private CompletableFuture<Response> createKey(Call call) {
        String name = JsonBody.read(call, List.of("scope")).path("scope").asText();
        KeyScope scope = Arrays.stream(KeyScope.values())
                .filter(candidate -> Caller.textOf(candidate).equals(name))
                .findAny()
                .orElseThrow(() -> HttpError.malformed("scope must be write, read or admin"));
        String key = authenticator.newKey();
        return call.onLoop(() -> tenants.administration().createKey(call.tenant(), KeyHash.of(key), scope))
                .thenApply(entry -> Response.json(json -> {
                            json.writeStringField("key", key);
                            write(json, entry);
                        })
                        .withHeader("cache-control", "no-store"));
    }

    private CompletableFuture<Response> listKeys(Call call) {
        return call.onLoop(() -> tenants.administration().keys(call.tenant()))
                .thenApply(keys ->
                        Response.json(json -> JsonParts.objects(json, "keys", keys, key -> write(json, key))));
    }

    private CompletableFuture<Response> revokeKey(Call call) {
        String id = call.parameters().getLast();
        return call.onLoop(() -> tenants.administration().revokeKey(call.tenant(), id))
                .thenApply(_ -> Response.json(json -> json.writeStringField("revoked", id)));
    }

    private static CompletableFuture<Response> ownKey(Call call) {
        Caller caller = Objects.requireNonNull(call.caller());
        return completedFuture(Response.json(json -> {
            json.writeStringField("tenant", caller.tenant());
            json.writeStringField("scope", Caller.textOf(caller.scope()));
        }));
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
        });
    }

    private static void write(JsonGenerator json, KeyEntry key) throws IOException {
        json.writeStringField("key_id", key.id());
        json.writeStringField("scope", Caller.textOf(key.scope()));
        json.writeNumberField("created_at", key.createdMillis());
    }
}
