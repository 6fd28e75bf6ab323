package io.idgraph.client;

import java.util.List;

/**
 * A tenant's size and place.
 *
 * @param home the ID of the shard that orders its log
 */
public record TenantInfo(long position, long identifiers, long profiles, long held, String home, List<String> shards) {}
