package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.identifier.Normaliser;
import io.idgraph.server.http.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds a call's tenant. Once the node knows a tenant, this needs no trip to the loop. */
record Tenants(IdentityService service, Administration administration) {
    /** Each step has its own time limit, and clients are promised an answer to the whole within 8 seconds. */
    private static final long ALL_STEPS_MILLIS = 7_000;

    /** A tenant, with its phone region or the empty string. */
    record Tenant(TenantEntry entry, String phoneRegion) {
        @Nullable
        String regionOrNull() {
            return phoneRegion.isEmpty() ? null : phoneRegion;
        }

        Normaliser normaliser() {
            return new Normaliser(regionOrNull());
        }
    }

    /** Runs the work on the loop, and completes on the request's thread. */
    <T> CompletableFuture<T> onLoop(Call call, Function<TenantEntry, CompletableFuture<T>> work) {
        return onLoop(call, 0, work);
    }

    /** For work that the client has asked to wait this long. */
    <T> CompletableFuture<T> onLoop(Call call, long waitMillis, Function<TenantEntry, CompletableFuture<T>> work) {
        CompletableFuture<T> steps =
                call.onLoop(() -> service.tenant(call.tenant()).thenCompose(work));
        return call.request().within(waitMillis + ALL_STEPS_MILLIS, steps);
    }

    /** For calls that take identifiers. The work runs on the request's thread. */
    CompletableFuture<Response> withRegion(Call call, Function<Tenant, CompletableFuture<Response>> work) {
        TenantEntry known = administration.cachedTenant(call.tenant());
        String fixedRegion = known == null ? null : service.fixedPhoneRegion(known);
        if (known != null && fixedRegion != null) {
            return call.request().within(ALL_STEPS_MILLIS, work.apply(new Tenant(known, fixedRegion)));
        }
        CompletableFuture<Tenant> found =
                onLoop(call, entry -> service.phoneRegion(entry).thenApply(region -> new Tenant(entry, region)));
        return call.request().within(ALL_STEPS_MILLIS, found.thenCompose(work));
    }
}
