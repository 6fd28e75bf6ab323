package io.idgraph.control.leader;

import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.ShardLoad.TenantLoad;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.placement.Observations.Usage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Turns the shards' load reports into each tenant's size, rate and whereabouts. */
final class Loads {
    /** The share of a new sample in a tenant's rate. A burst shorter than a few reports moves nothing. */
    private static final double SMOOTHING = 0.25;

    private final Map<Integer, ShardLoad> shards = new TreeMap<>();
    private final Map<Integer, HomeSample> homes = new TreeMap<>();

    void take(String node, ShardLoad load, long now) {
        shards.put(load.shard(), load);
        for (TenantLoad tenant : load.tenants()) {
            HomeSample last = homes.get(tenant.tenant());
            if (tenant.homeMoves() >= (last == null ? 0 : last.load().homeMoves())) {
                double rate = last == null ? 0 : last.rateWith(node, tenant, now);
                homes.put(tenant.tenant(), new HomeSample(node, load.shard(), tenant, now, rate));
            }
        }
    }

    List<Change> movedHomes(Catalog catalog) {
        List<Change> changes = new ArrayList<>();
        homes.forEach((id, home) -> {
            TenantRecord known = catalog.tenant(id);
            if (known != null && known.homeMoves() < home.load().homeMoves()) {
                changes.add(new Change.HomeSeen(id, home.shard(), home.load().homeMoves()));
            }
        });
        return changes;
    }

    Map<Integer, Long> shardBytes() {
        Map<Integer, Long> bytes = new HashMap<>();
        shards.forEach((id, load) -> bytes.put(id, load.bytes()));
        return bytes;
    }

    Map<Integer, Usage> tenants() {
        Map<Integer, Long> bytes = new HashMap<>();
        shards.values()
                .forEach(shard -> shard.tenants().forEach(part -> bytes.merge(part.tenant(), part.bytes(), Long::sum)));
        Map<Integer, Usage> usage = new HashMap<>();
        homes.forEach((id, home) -> usage.put(
                id,
                new Usage(bytes.getOrDefault(id, 0L), home.rate(), home.load().slices())));
        return usage;
    }

    private record HomeSample(String node, int shard, TenantLoad load, long millis, double rate) {
        /** Replicas lag by different amounts, so only two samples of the same one give a rate. */
        double rateWith(String nextNode, TenantLoad next, long now) {
            boolean comparable =
                    nextNode.equals(node) && next.homeMoves() == load.homeMoves() && next.events() >= load.events();
            if (!comparable || now == millis) {
                return rate;
            }
            double sample = (next.events() - load.events()) * 1000.0 / (now - millis);
            return rate == 0 ? sample : rate + SMOOTHING * (sample - rate);
        }
    }
}
