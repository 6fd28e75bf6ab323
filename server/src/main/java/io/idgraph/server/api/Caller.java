package io.idgraph.server.api;

import io.idgraph.control.api.KeyScope;
import io.idgraph.server.http.HttpError;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Whoever holds the key that came with a request.
 *
 * @param tenant null for the cluster's admin key
 */
record Caller(@Nullable String tenant, KeyScope scope) {
    static final Caller CLUSTER_ADMIN = new Caller(null, KeyScope.ADMIN);

    /** Looks at nothing but the key, so the answer cannot tell whether another tenant exists. */
    void require(Access access, @Nullable String wantedTenant) {
        if (tenant == null) {
            if (access == Access.SEGMENT) {
                throw forbidden("this call names no tenant, so it needs one of the tenant's own keys");
            }
        } else if (wantedTenant != null && !wantedTenant.equals(tenant)) {
            throw forbidden("this key belongs to another tenant");
        } else if (!access.allows(scope)) {
            throw forbidden("a tenant's " + textOf(scope) + " key may not make this call");
        }
    }

    static String textOf(KeyScope scope) {
        return scope.name().toLowerCase(Locale.ROOT);
    }

    private static HttpError forbidden(String message) {
        return new HttpError(403, "forbidden", message);
    }
}
