package io.idgraph.cluster.state;

import io.idgraph.graph.slice.LookupRecords;

/** A slice's lookup table between two write sets, and the tenant's position at the end of the first. */
public record LookupState(LookupRecords records, long position) {}
