package io.idgraph.cluster.shard;

/** What a tenant's replica has run, least first. */
public enum News {
    NONE,
    EVENTS,
    OTHER
}
