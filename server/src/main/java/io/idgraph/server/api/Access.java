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
    READ,
    TENANT_ADMIN,
    CLUSTER_ADMIN;

    boolean allows(KeyScope scope) {
        return switch (this) {
            case OPEN, ANY_KEY -> true;
            case SEGMENT, WRITE -> scope != KeyScope.READ;
            case READ -> scope != KeyScope.WRITE;
            case TENANT_ADMIN -> scope == KeyScope.ADMIN;
            case CLUSTER_ADMIN -> false;
        };
    }
}
