package io.idgraph.server.api;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyScope;
import io.idgraph.graph.event.Origin;
import io.idgraph.server.http.HttpError;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Whoever holds the key that came with a request.
 *
 * @param tenant null for a key for every tenant, which the cluster's admin key is too
 * @param account whose share of a node is used by a call that names no tenant
 * @param key as an {@link Origin} names it
 */
record Caller(@Nullable String tenant, KeyScope scope, boolean isClusterAdmin, String account, long key) {
    static final Caller CLUSTER_ADMIN = new Caller(null, KeyScope.ADMIN, true, "(operator)", Origin.CLUSTER_ADMIN);

    static Caller of(KeyEntry key) {
        return key.tenant().equals(KeyEntry.EVERY_TENANT)
                ? new Caller(
                        null,
                        key.scope(),
                        false,
                        "(key " + key.id() + ")",
                        key.hash().first())
                : new Caller(
                        key.tenant(),
                        key.scope(),
                        false,
                        key.tenant(),
                        key.hash().first());
    }

    boolean mayUse(String wantedTenant) {
        return tenant == null || tenant.equals(wantedTenant);
    }

    /** Looks at nothing but the key, so the answer cannot tell whether another tenant exists. */
    void require(Access access, @Nullable String wantedTenant) {
        if (tenant == null && access == Access.SEGMENT) {
            throw forbidden("this call names no tenant, so it needs one of the tenant's own keys");
        } else if (wantedTenant != null && !mayUse(wantedTenant)) {
            throw forbidden("this key belongs to another tenant");
        } else if (tenant != null && access == Access.READ_EVERY_TENANT) {
            throw forbidden("this call needs a key for every tenant");
        } else if (!isClusterAdmin && !access.allows(scope)) {
            throw forbidden("a key with the scope " + textOf(scope) + " may not make this call");
        }
    }

    /** Gives back what was asked, if that is allowed. */
    boolean allowMembers(boolean asked) {
        if (asked && !Access.READ.allows(scope)) {
            throw forbidden("a key with the scope " + textOf(scope) + " may not see members");
        }
        return asked;
    }

    static String textOf(KeyScope scope) {
        return scope.name().toLowerCase(Locale.ROOT);
    }

    static HttpError forbidden(String message) {
        return new HttpError(403, "forbidden", message);
    }
}
