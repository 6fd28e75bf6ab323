package io.idgraph.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Query;
import io.idgraph.cluster.api.Refusal;
import io.idgraph.cluster.api.TenantInfo;
import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.server.api.Tenants.Tenant;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A tenant's policy and recent refusals. */
record TenantCalls(Tenants tenants) {
    List<Route> routes() {
        return List.of(
                Route.of(HttpMethod.PUT, Route.TENANT, Access.TENANT_ADMIN, this::put),
                Route.get(Route.TENANT, Access.READ, this::describe),
                Route.of(HttpMethod.DELETE, Route.TENANT, Access.CLUSTER_ADMIN, this::delete),
                Route.post(Route.TENANT + "/recover", Access.CLUSTER_ADMIN, this::recover),
                Route.get(Route.TENANT + "/refusals", Access.READ, tenants.withSpelling(this::refusals)));
    }

    private CompletableFuture<Response> put(Call call) {
        PolicyChange change = PolicyJson.read(JsonBody.read(call, PolicyJson.FIELDS));
        boolean mayCreate = Objects.requireNonNull(call.caller()).isClusterAdmin();
        Supplier<CompletableFuture<TenantInfo>> put = () -> tenants.service()
                .putTenant(
                        call.tenant(),
                        change,
                        Objects.requireNonNull(call.caller()).key());
        return (mayCreate ? call.onLoop(put) : tenants.onLoop(call, _ -> put.get()))
                .thenApply(info -> tenant(call, info));
    }

    private CompletableFuture<Response> describe(Call call) {
        return tenants.onLoop(call, tenants.service()::describe).thenApply(info -> tenant(call, info));
    }

    private CompletableFuture<Response> delete(Call call) {
        if (!call.tenant().equals(call.text("confirm"))) {
            throw HttpError.malformed(
                    "deleting a tenant cannot be undone, so the parameter confirm must repeat its name");
        }
        return tenants.onLoop(call, tenants.service()::delete)
                .thenApply(_ -> Response.json(json -> json.writeStringField("deleted", call.tenant())));
    }

    /** The field is required, so that the caller says what may become of the tenant's data. */
    private CompletableFuture<Response> recover(Call call) {
        JsonNode discard = JsonBody.read(call, List.of("discard")).path("discard");
        JsonBody.require(discard.isBoolean(), "discard must be true or false");
        return tenants.onLoop(call, tenant -> tenants.service().recover(tenant, discard.booleanValue()))
                .thenApply(progress -> Response.json(json -> {
                    json.writeBooleanField("done", progress.done());
                    json.writeNumberField("position", progress.position());
                    json.writeNumberField("log_end", progress.logEnd());
                }));
    }

    /** A value that links leave out may have been erased too, before or after it was noted. */
    private CompletableFuture<List<Refusal>> withoutErased(Call call, Tenant tenant, List<Refusal> refusals) {
        Normaliser normaliser = tenant.normaliser();
        Map<Refusal, Identifier> named = new HashMap<>();
        for (Refusal refusal : refusals) {
            byte[] text = refusal.identifier().getBytes(UTF_8);
            if (normaliser.normalise(text, 0, text.length) == null) {
                named.put(refusal, Identifier.at(normaliser.packed(), 0));
            }
        }
        if (named.isEmpty()) {
            return CompletableFuture.completedFuture(refusals);
        }
        var query = Query.erasedAmong(List.copyOf(named.values()));
        return call.onLoop(() -> tenants.service().read(tenant.entry(), query, IdentityService.LATEST))
                .thenApply(erased -> refusals.stream()
                        .filter(each -> !named.containsKey(each) || !erased.contains(named.get(each)))
                        .toList());
    }

    private CompletableFuture<Response> refusals(Call call, Tenant tenant) {
        return call.onLoop(() -> tenants.service().refusals(tenant.entry()))
                .thenCompose(refusals -> withoutErased(call, tenant, refusals))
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
            json.writeNumberField("log_from", info.history().logFrom());
            json.writeNumberField("effective_from", info.history().effectiveFrom());
            json.writeNumberField("changes_from", info.history().changesFrom());
            json.writeNumberField("purged_to", info.purgedTo());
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
}
