package io.idgraph.client;

import java.util.List;

/**
 * A tenant's size and place.
 *
 * @param home the ID of the shard that orders its log
 * @param logFrom the first position from which the log is kept whole. The next two say the same of its effective
 *     entries, and of the changes
 * @param purgedTo every erasure up to this position has left the disks of all current replicas
 */
public record TenantInfo(
        long position,
        long identifiers,
        long profiles,
        long held,
        String home,
        List<String> shards,
        long logFrom,
        long effectiveFrom,
        long changesFrom,
        long purgedTo) {}
