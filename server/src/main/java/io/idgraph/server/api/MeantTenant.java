package io.idgraph.server.api;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Response;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a call from a later tenant with the same name. A call says which one it means by {@code tenant_id}, or by coming
 * with one of that tenant's keys. By {@code last_deletion}, all attempts of a call mean whichever the first could reach.
 */
record MeantTenant(IdentityService service, Administration administration) {
    static final String PARAMETER = "tenant_id";
    static final String LAST_DELETION = "last_deletion";

    static boolean isStatedBy(Call call) {
        return call.text(PARAMETER) != null;
    }

    static boolean namesDeletion(Call call) {
        return call.text(LAST_DELETION) != null;
    }

    /** Goes on unless the call states a tenant that does not have the name. This node may be the one that is behind. */
    CompletableFuture<Response> ifItStands(Call call, Supplier<CompletableFuture<Response>> next) {
        if (call.knownTenant() != null) {
            requireNoLaterDeletion(call, call.tenant());
        }
        if (!isStatedBy(call) || fits(call, administration.cachedTenant(call.tenant()))) {
            return next.get();
        }
        return call.inTime(limit -> service.within(limit)
                        .refreshTenants()
                        .thenCompose(_ -> service.within(limit).tenant(call.tenant())))
                .exceptionallyCompose(thrown -> CompletableFuture.failedFuture(
                        Api.errorOf(thrown).status() == 404 ? deleted(call.tenant()) : thrown))
                .thenApply(found -> require(call, found))
                .thenCompose(_ -> next.get());
    }

    /** For a tenant that has just been found by its name. Any thread. */
    TenantEntry require(Call call, TenantEntry found) {
        if (isStatedBy(call) && !fits(call, found)) {
            throw deleted(call.tenant());
        }
        requireKey(call);
        requireNoLaterDeletion(call, found.name());
        return found;
    }

    /** Whether the call may be kept from any name at all. Any thread. */
    boolean followsAnyDeletion(Call call) {
        return namesDeletion(call)
                && Objects.requireNonNullElse(administration.cachedLastDeletion(), 0L)
                        > call.number(LAST_DELETION, 0, 0);
    }

    /** Call it after finding the name's tenant, since only then must this node know of its predecessor's end. Any thread. */
    void requireNoLaterDeletion(Call call, String name) {
        long last = namesDeletion(call) ? administration.cachedLastDeletionOf(name) : 0;
        if (last > 0 && last > call.number(LAST_DELETION, 0, 0)) {
            long deletedAt = administration.cachedDeletionTimeOf(name);
            throw deleted(name).with(json -> {
                json.writeStringField("tenant", name);
                json.writeNumberField("deletion", last);
                json.writeNumberField("deleted_at", deletedAt);
            });
        }
    }

    /** A deletion revokes the keys before it frees the name, so a key that still stands is that of whatever was found. */
    void requireKey(Call call) {
        Caller caller = call.caller();
        if (caller != null && caller.tenant() != null && administration.isRevoked(caller.key())) {
            throw Authenticator.unknownKey();
        }
    }

    private static boolean fits(Call call, @Nullable TenantEntry tenant) {
        return tenant != null && tenant.lineage().text().equals(call.text(PARAMETER));
    }

    private static HttpError deleted(String name) {
        return new HttpError(
                410,
                "tenant_deleted",
                "the tenant " + name + " that this call was for has been deleted, so this attempt did nothing");
    }
}
