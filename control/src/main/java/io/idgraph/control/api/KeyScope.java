package io.idgraph.control.api;

/** What a tenant's key may do. The ordinal is stored. */
public enum KeyScope {
    WRITE,
    READ,
    ADMIN
}
