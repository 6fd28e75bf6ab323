package io.idgraph.cluster.api;

import io.idgraph.control.api.TenantEntry;
import io.idgraph.wire.ByteReader;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What shards have said of their tenants.
 *
 * @param answers each is a row of a tenant's ID, a {@link Role} and a {@link Usage}, for one tenant after another
 */
public record UsageSurvey(List<ByteReader> answers, Set<Integer> silentShards) {
    private static final Role[] ROLES = Role.values();

    /** What a shard is to a tenant. */
    public enum Role {
        HOME,
        /** Its counts may be behind those of its successor. */
        FORMER_HOME,
        SLICE
    }

    /** Reads the answers, once and on any thread. It leaves out a tenant whose counts might be too low. */
    public SortedMap<String, Usage> byName(List<TenantEntry> tenants) {
        Map<Integer, Usage> sums = new HashMap<>();
        Set<Integer> counted = new HashSet<>();
        for (ByteReader in : answers) {
            while (in.hasMore()) {
                int id = in.smallVarint();
                Role role = in.constant(ROLES);
                sums.merge(id, Usage.read(in), Usage::with);
                if (role == Role.HOME || (role == Role.FORMER_HOME && silentShards.isEmpty())) {
                    counted.add(id);
                }
            }
        }
        SortedMap<String, Usage> byName = new TreeMap<>();
        for (TenantEntry tenant : tenants) {
            if (counted.contains(tenant.id())
                    && !tenant.isStandIn()
                    && Collections.disjoint(silentShards, tenant.wantedShards())) {
                byName.put(tenant.name(), sums.get(tenant.id()));
            }
        }
        return byName;
    }
}
