package io.idgraph.server.api;

import io.idgraph.cluster.api.BackupService;
import io.idgraph.rpc.TimeLimit;
import io.idgraph.server.http.Response;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes a tenant. */
record DeletionCalls(Tenants tenants, BackupService backups) {
    List<Route> routes() {
        return List.of(Route.of(HttpMethod.DELETE, Route.TENANT, Access.CLUSTER_ADMIN, this::delete));
    }

    private CompletableFuture<Response> delete(Call call) {
        String name = call.tenant();
        JsonBody.require(
                name.equals(call.text("confirm")), "deleting a tenant cannot be undone, so add ?confirm=" + name);
        TimeLimit limit = call.limit();
        return tenants.onLoop(
                call,
                (service, tenant) -> service.deleteTenant(tenant)
                        .thenCompose(unconfirmed -> backups.areKeysArchived(limit)
                                .thenApply(archived -> Response.json(json -> {
                                    json.writeStringField("deleted", name);
                                    JsonParts.texts(json, "unconfirmed_nodes", unconfirmed);
                                    json.writeObjectField("archived", archived.orElse(null));
                                }))));
    }
}
