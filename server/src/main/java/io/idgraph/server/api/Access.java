package io.idgraph.server.api;

import io.idgraph.control.api.KeyScope;

/** Who may make a call, besides the holder of the cluster's admin key, who may make any. */
enum Access {
    /** Anyone, even without a key. */
    OPEN,
    ANY_KEY,
    /** A tenant's key, which the SDKs send as Basic credentials or in the body. */
    SEGMENT,
    WRITE,
    /** Lookups of identifiers and profile IDs. */
    RESOLVE,
    /** Profile IDs in the answer to a write. */
    ENRICH,
    READ,
    READ_EVERY_TENANT,
    TENANT_ADMIN,
    METRICS,
    CLUSTER_ADMIN;

    boolean allows(KeyScope scope) {
        return switch (this) {
            case OPEN, ANY_KEY -> true;
            case SEGMENT, WRITE -> scope == KeyScope.WRITE || ENRICH.allows(scope);
            case ENRICH -> scope == KeyScope.ENRICH || scope == KeyScope.ADMIN;
            case RESOLVE -> scope == KeyScope.RESOLVE || scope == KeyScope.ENRICH || READ.allows(scope);
            case READ, READ_EVERY_TENANT -> scope == KeyScope.READ || scope == KeyScope.ADMIN;
            case TENANT_ADMIN -> scope == KeyScope.ADMIN;
            case METRICS -> scope == KeyScope.METRICS;
            case CLUSTER_ADMIN -> false;
        };
    }
}
