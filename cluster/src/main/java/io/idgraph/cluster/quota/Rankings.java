package io.idgraph.cluster.quota;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Finds a shard's busiest tenants, at its leader and when asked, without a look at thousands of idle ones. */
final class Rankings {
    static final int TENANTS = 20;
    private static final long KEPT_MILLIS = 5_000;

    /** So many are looked at even if nothing speaks for them. */
    private static final int ANY_TENANTS = 256;

    private final Loop loop;
    private final Map<Integer, Ranking> byShard = new HashMap<>();

    /** Both numbers are of events and lookups together. */
    record Score(int tenant, long perMinute, long total) {
        static Score read(ByteReader in) {
            return new Score(in.smallVarint(), in.varint(), in.varint());
        }

        static List<Score> highest(Stream<Score> scores) {
            return scores.sorted(Comparator.comparingLong(Score::perMinute)
                            .thenComparingLong(Score::total)
                            .reversed())
                    .limit(TENANTS)
                    .toList();
        }

        void writeTo(ByteWriter out) {
            out.varint(tenant).varint(perMinute).varint(total);
        }
    }

    private static final class Ranking {
        List<ShardLoad.TenantLoad> written = List.of();
        int[] read = {};
        Map<Integer, Score> scores = Map.of();
        List<Score> highest = List.of();
        long madeAt;
    }

    Rankings(Loop loop) {
        this.loop = loop;
    }

    void serve(Calls calls, Shards shards) {
        calls.serve(
                Method.RANK_TENANTS,
                (_, in) -> rank(shards.leader(in.smallVarint()))
                        .thenApply(scores -> new ByteWriter().list(scores, Score::writeTo)));
    }

    void noteLoad(ShardLoad load) {
        of(load.shard()).written = load.tenants();
    }

    void noteLookups(int shard, int[] tenants) {
        of(shard).read = tenants;
    }

    private Ranking of(int shard) {
        return byShard.computeIfAbsent(shard, _ -> new Ranking());
    }

    private CompletableFuture<List<Score>> rank(Shard shard) {
        Ranking last = of(shard.id());
        long now = loop.millis();
        if (!last.highest.isEmpty() && now - last.madeAt < KEPT_MILLIS) {
            return CompletableFuture.completedFuture(last.highest);
        }
        var candidates = new IntLinkedOpenHashSet(last.read);
        last.written.forEach(load -> candidates.add(load.tenant()));
        last.highest.forEach(score -> candidates.add(score.tenant));
        shard.tenants().stream()
                .limit(ANY_TENANTS)
                .forEach(tenant -> candidates.add(tenant.ref().id()));
        Map<Integer, Score> scores = new LinkedHashMap<>();
        return ShortTasks.forEach(loop, candidates.toIntArray(), id -> {
                    TenantReplica tenant = shard.tenant(id);
                    HomeReplica home =
                            tenant == null ? null : tenant.ownership().active();
                    long total = home == null
                            ? 0
                            : home.chain().events() + home.chain().lookups();
                    Score before = last.scores.get(id);
                    long added = before == null ? 0 : Math.max(0, total - before.total);
                    if (total > 0) {
                        scores.put(id, new Score(id, added * 60_000 / Math.max(1, now - last.madeAt), total));
                    }
                })
                .thenApply(_ -> {
                    last.scores = scores;
                    last.highest = Score.highest(scores.values().stream());
                    last.madeAt = now;
                    return last.highest;
                });
    }
}
