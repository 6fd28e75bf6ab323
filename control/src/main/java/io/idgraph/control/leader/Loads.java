package io.idgraph.control.leader;

import io.idgraph.control.api.Footprint;
import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.api.ShardLoad.TenantLoad;
import io.idgraph.control.api.Verdict;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.TenantRecord;
import io.idgraph.control.message.NodeLoad;
import io.idgraph.control.placement.Observations.Usage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns the shards' load reports into each tenant's size, rate and whereabouts. */
final class Loads {
    /** The share of a new sample in a tenant's rate. A burst shorter than a few reports moves nothing. */
    private static final double SMOOTHING = 0.15;

    private static final long LOOKUPS_LAST_MILLIS = 15_000;

    /** No tenant takes this many events a second, so a position that rises faster has leapt. */
    private static final double EVENTS_PER_SECOND_MAX = 1 << 20;

    private static final Comparator<TenantLoad> LATER_HOME_LAST =
            Comparator.comparingLong(TenantLoad::events).thenComparingInt(TenantLoad::homeMoves);

    private final Catalog catalog;
    private final Map<Integer, Set<Integer>> homesByShard = new HashMap<>();
    private final Map<Integer, ShardLoad> shards = new TreeMap<>();
    private final Map<Integer, Footprint> sizes = new HashMap<>();
    private final Map<String, NodeMemory> memories = new HashMap<>();
    private final Map<Integer, HomeSample> homes = new HashMap<>();
    private final Map<String, LookupSample> lookups = new HashMap<>();

    /** The tenants whose homes may be elsewhere than the catalog says. */
    private final Set<Integer> moved = new TreeSet<>();

    Loads(Catalog catalog) {
        this.catalog = catalog;
    }

    void take(String node, NodeLoad load, long now) {
        load.shards().forEach(shard -> take(node, shard, now));
        memories.put(node, load.memory());
        lookups.put(node, new LookupSample(load.lookupsPerSecond(), now));
    }

    private void take(String node, ShardLoad load, long now) {
        shards.put(load.shard(), load);
        sizes.put(load.shard(), load.size());
        List<TenantLoad> claims =
                load.tenants().stream().filter(part -> part.homeMoves() >= 0).toList();
        Set<Integer> before = homesByShard.put(
                load.shard(), claims.stream().map(TenantLoad::tenant).collect(Collectors.toSet()));
        if (before != null) {
            before.stream()
                    .filter(tenant -> !isHomeOf(load.shard(), tenant))
                    .forEach(tenant -> forget(tenant, load.shard()));
        }
        for (TenantLoad tenant : claims) {
            HomeSample last = homes.get(tenant.tenant());
            if (last == null
                    || last.shard() == load.shard()
                    || !isHomeOf(last.shard(), tenant.tenant())
                    || LATER_HOME_LAST.compare(tenant, last.load()) >= 0) {
                double rate = last == null ? 0 : last.rateWith(node, tenant, now);
                homes.put(tenant.tenant(), new HomeSample(node, load.shard(), tenant, now, rate));
                if (isNews(tenant.tenant())) {
                    moved.add(tenant.tenant());
                }
            }
        }
    }

    /** A tenant that is moving keeps its last sample until its next home reports it. */
    private void forget(int tenant, int shard) {
        TenantRecord known = catalog.tenant(tenant);
        HomeSample last = homes.get(tenant);
        if (last != null
                && last.shard() == shard
                && (known == null || known.entry().isSettledOn(shard))) {
            homes.remove(tenant);
            moved.remove(tenant);
        }
    }

    /** By the shard's last report. */
    boolean isHomeOf(int shard, int tenant) {
        return homesByShard.getOrDefault(shard, Set.of()).contains(tenant);
    }

    /** After a loss two shards may each have a home, so the listed one is heard first, unless it is silent and has made fewer moves. */
    List<Change> movedHomes(IntPredicate isSilent) {
        moved.removeIf(id -> !isNews(id));
        List<Change> changes = new ArrayList<>();
        for (int id : moved) {
            TenantRecord known = Objects.requireNonNull(catalog.tenant(id));
            HomeSample home = Objects.requireNonNull(homes.get(id));
            int listed = known.entry().home();
            if (shards.containsKey(listed) || (home.load().homeMoves() > known.homeMoves() && isSilent.test(listed))) {
                changes.add(new Change.HomeSeen(id, home.shard(), home.load().homeMoves()));
            }
        }
        return changes;
    }

    private boolean isNews(int tenant) {
        TenantRecord known = catalog.tenant(tenant);
        HomeSample home = Objects.requireNonNull(homes.get(tenant));
        // A home that has gone back may lie beside the true one, and the census has named that.
        Verdict verdict = catalog.losses().verdictOn(tenant);
        return known != null
                && !catalog.losses().censusCovers(home.shard())
                && (verdict == null || verdict.isSound())
                && isHomeOf(home.shard(), tenant)
                && (known.entry().home() != home.shard()
                        || known.homeMoves() < home.load().homeMoves());
    }

    Map<Integer, Footprint> shardSizes() {
        return new HashMap<>(sizes);
    }

    Map<Integer, Footprint> unlistedSizes() {
        return shards.values().stream().collect(Collectors.toMap(ShardLoad::shard, ShardLoad::unlisted));
    }

    Map<String, NodeMemory> memories() {
        return new HashMap<>(memories);
    }

    boolean knows(String node, Stream<Integer> ledShards) {
        return memories.containsKey(node) && ledShards.allMatch(sizes::containsKey);
    }

    /** For the shards that a node led when it sent its loads: it lists all that hold anything. */
    void noteMeasured(int shard) {
        sizes.putIfAbsent(shard, Footprint.NONE);
    }

    /** As of now, for any thread. */
    Supplier<Map<Integer, Usage>> tenants(long now) {
        lookups.values().removeIf(sample -> now - sample.millis() > LOOKUPS_LAST_MILLIS);
        List<LookupSample> lookupsNow = new ArrayList<>(lookups.values());
        List<ShardLoad> shardsNow = new ArrayList<>(shards.values());
        List<HomeSample> homesNow = new ArrayList<>(homes.values());
        return () -> usageOf(homesNow, shardsNow, lookupsNow);
    }

    private static Map<Integer, Usage> usageOf(
            List<HomeSample> homes, List<ShardLoad> shards, List<LookupSample> lookups) {
        Map<Integer, Integer> asked = new HashMap<>();
        lookups.forEach(sample -> sample.perSecond().forEach((id, rate) -> asked.merge(id, rate, Integer::sum)));
        Map<Integer, Footprint> totals = new HashMap<>();
        shards.forEach(
                shard -> shard.tenants().forEach(part -> totals.merge(part.tenant(), part.size(), Footprint::plus)));
        Map<Integer, Usage> usage = new HashMap<>();
        for (HomeSample home : homes) {
            int id = home.load().tenant();
            usage.put(
                    id,
                    new Usage(
                            totals.getOrDefault(id, Footprint.NONE),
                            home.load().homeBytes(),
                            home.load().identifiers(),
                            home.rate(),
                            asked.getOrDefault(id, 0),
                            home.load().slices()));
        }
        return usage;
    }

    private record LookupSample(Map<Integer, Integer> perSecond, long millis) {}

    private record HomeSample(String node, int shard, TenantLoad load, long millis, double rate) {
        /** Replicas lag by different amounts, so only two samples of the same one give a rate. */
        double rateWith(String nextNode, TenantLoad next, long now) {
            boolean comparable =
                    nextNode.equals(node) && next.homeMoves() == load.homeMoves() && next.events() >= load.events();
            if (!comparable || now == millis) {
                return rate;
            }
            double sample = (next.events() - load.events()) * 1000.0 / (now - millis);
            return sample > EVENTS_PER_SECOND_MAX ? rate : rate + SMOOTHING * (sample - rate);
        }
    }
}
