package io.idgraph.server.api;

import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.graph.event.Origin;
import io.idgraph.graph.profile.MemberFilter;
import io.idgraph.server.http.HttpError;
import io.idgraph.server.http.Rank;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Whoever holds the key that came with a request.
 *
 * @param tenant null for a key for every tenant, which the cluster's admin key is too
 * @param types see {@link KeyEntry}
 * @param account whose share of a node is used by a call that names no tenant
 */
record Caller(
        @Nullable String tenant,
        KeyScope scope,
        boolean isClusterAdmin,
        String account,
        KeyHash key,
        List<String> types) {
    static Caller clusterAdmin(KeyHash key) {
        return new Caller(null, KeyScope.ADMIN, true, "(operator)", key, List.of());
    }

    static Caller of(KeyEntry key) {
        return key.tenant().equals(KeyEntry.EVERY_TENANT)
                ? new Caller(null, key.scope(), false, "(key " + key.id() + ")", key.hash(), key.types())
                : new Caller(key.tenant(), key.scope(), false, key.tenant(), key.hash(), key.types());
    }

    Origin at(long receivedAt) {
        return new Origin(isClusterAdmin ? Origin.CLUSTER_ADMIN : key.first(), receivedAt);
    }

    Rank rank() {
        return switch (scope) {
            case WRITE, ENRICH -> Rank.WRITE;
            case RESOLVE, READ, METRICS -> Rank.READ;
            case ADMIN -> isClusterAdmin ? Rank.OPERATOR : Rank.ADMIN;
        };
    }

    boolean mayUse(String wantedTenant) {
        return tenant == null || tenant.equals(wantedTenant);
    }

    /** The same for a name in a body, which may be anything. */
    boolean mayName(String wantedTenant) {
        return Api.isTenantName(wantedTenant) && mayUse(wantedTenant);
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

    /** Every lookup that lists members passes here. A key with types that names none gets its own. */
    MemberFilter allow(MemberFilter asked) {
        if (!asked.listsAny() || Access.READ.allows(scope)) {
            return asked;
        }
        if (types.isEmpty()) {
            throw forbidden("a key with the scope " + textOf(scope) + " may not see members");
        }
        if (!types.containsAll(asked.types())) {
            throw forbidden("this key may see only members of the types " + types);
        }
        return asked.types().isEmpty() ? new MemberFilter(types, asked.limit()) : asked;
    }

    static String textOf(KeyScope scope) {
        return scope.name().toLowerCase(Locale.ROOT);
    }

    static HttpError forbidden(String message) {
        return new HttpError(403, "forbidden", message);
    }
}
