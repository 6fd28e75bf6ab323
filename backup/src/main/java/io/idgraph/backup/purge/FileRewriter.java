package io.idgraph.backup.purge;

import io.idgraph.backup.purge.PurgeMessages.PurgeNode;
import io.idgraph.cluster.cold.ColdStore;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.control.api.Directory;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.platform.InternalErrors;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.platform.WholeFile;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Rewrites all of this node's files when any of its shards {@linkplain Shard#rewrites asks for it}, or a tenant has ended.
 * The shards share one log, so none can be rid of its old entries alone. What is done is kept in a file, so a node that
 * was down, or whose disk went back, makes up for it.
 */
public final class FileRewriter {
    private static final long TICK_MILLIS = 500;
    /** A tenant that purges all the time keeps the node at it for a quarter of that time. */
    private static final int REST_PER_WORK = 3;

    private static final long REST_MILLIS_MAX = Duration.ofMinutes(30).toMillis();
    /** Each node sends its own wave on the hour, and one rewrite is to serve them all. */
    private static final long GATHER_MILLIS = 5_000;

    /** In place of a shard, for a digest of the ended tenants. The log may have their entries from replicas that have left. */
    private static final int ENDED_TENANTS = ShardEntry.CONTROL_GROUP;

    private final Loop loop;
    private final Directory directory;
    private final Replicas replicas;
    private final Shards shards;
    private final ScratchFile scratch;
    private final ColdStore cold;
    private final WholeFile file;
    /** By shard. */
    private final SortedMap<Integer, Long> done = new TreeMap<>();

    private final Map<Integer, Shard> known = new TreeMap<>();
    private Map<Integer, Long> saved = Map.of();
    private boolean hasLostLastShard;

    /** What was done for the replicas that have left since the last rewrite began. */
    private final Map<Integer, Long> left = new TreeMap<>();

    /** The same for those that left before the rewrite that is under way, or has failed. */
    private final Map<Integer, Long> leftEarlier = new TreeMap<>();

    /** Until then nothing says which replicas have left before this process began. */
    private boolean hasRewritten;

    private boolean isAwaited;
    private long endedDigest;
    private long digestVersion = -1;
    /** New replicas that a wave waits for. They cut a rest short, or their shards might have moved again by its end. */
    private final Set<Integer> awaitedNewcomers = new TreeSet<>();

    private boolean isSaving;
    private boolean isRewriting;
    private long dueTicks;
    private long nextAt = Long.MIN_VALUE;

    public FileRewriter(
            Platform platform,
            Directory directory,
            Replicas replicas,
            Shards shards,
            ScratchFile scratch,
            ColdStore cold) {
        this.directory = directory;
        this.cold = cold;
        loop = platform.loop();
        file = new WholeFile(platform.disk(), "rewrites");
        this.replicas = replicas;
        this.shards = shards;
        this.scratch = scratch;
    }

    /** A wave has {@code forget} drop what this node has of a tenant's events outside its shards. */
    public void start(Calls calls, IntConsumer forget) {
        load();
        calls.serve(Method.PURGE_NODE, (_, in) -> {
            var request = PurgeNode.read(in);
            request.tenants().forEach(forget::accept);
            return CompletableFuture.completedFuture(new ByteWriter().bool(hasReached(request.rewrites())));
        });
        calls.serve(Method.ASK_REWRITES, (_, in) -> {
            followReplicas();
            int shard = in.smallVarint();
            if (!done.isEmpty() && !done.containsKey(shard)) {
                awaitedNewcomers.add(shard);
            }
            return CompletableFuture.completedFuture(new ByteWriter().varint(doneFor(shard)));
        });
        loop.every(TICK_MILLIS, this::tick);
    }

    /** A replica that is behind asks for a rewrite itself, or is dropped. For one that has left, only a wave can ask. */
    private boolean hasReached(Map<Integer, Long> wanted) {
        followReplicas();
        boolean hasRemains = !hasRewritten
                || Stream.concat(left.entrySet().stream(), leftEarlier.entrySet().stream())
                        .anyMatch(shard -> shard.getValue() < wanted.getOrDefault(shard.getKey(), 0L));
        isAwaited |= hasRemains && !isRewriting;
        return !hasRemains
                && replicas.copies().stream().allMatch(shard -> doneFor(shard) >= wanted.getOrDefault(shard, 0L));
    }

    /** What a rewrite that began now would have done for them: nothing, until the replicas here have freed them. */
    private long endedTenantsDue() {
        if (digestVersion != directory.version()) {
            digestVersion = directory.version();
            endedDigest = directory
                            .endedTenants()
                            .mapToLong(id -> HashCommon.murmurHash3(id + 1L))
                            .sum()
                    >>> 1;
        }
        return endedDigest == doneFor(ENDED_TENANTS)
                        || shards.all().stream().allMatch(shard -> ShardPurges.hasFreedAll(shard, directory))
                ? endedDigest
                : doneFor(ENDED_TENANTS);
    }

    private long doneFor(int shard) {
        return done.getOrDefault(shard, 0L);
    }

    private void tick() {
        followReplicas();
        saveIfChanged();
        boolean isDue = hasLostLastShard
                || isAwaited
                || endedTenantsDue() != doneFor(ENDED_TENANTS)
                || shards.all().stream().anyMatch(shard -> shard.rewrites() != doneFor(shard.id()));
        dueTicks = isDue && !isRewriting ? dueTicks + 1 : 0;
        awaitedNewcomers.removeIf(shard -> done.containsKey(shard) || !known.containsKey(shard));
        boolean hasRested = loop.millis() >= nextAt && dueTicks * TICK_MILLIS > GATHER_MILLIS;
        if (dueTicks > 0 && (hasRested || isAwaited || !awaitedNewcomers.isEmpty()) && !replicas.isLoading()) {
            long begunAt = loop.millis();
            isRewriting = true;
            isAwaited = false;
            awaitedNewcomers.clear();
            Futures.whenDone(rewrite(), (_, _) -> {
                isRewriting = false;
                nextAt = loop.millis() + Math.min(REST_MILLIS_MAX, REST_PER_WORK * (loop.millis() - begunAt));
            });
        }
    }

    /** A replica that is loaded anew may have fetched its checkpoint from a node that had yet to rewrite it. */
    private void followReplicas() {
        for (Shard shard : List.copyOf(known.values())) {
            if (!shards.all().contains(shard)) {
                known.remove(shard.id());
                left.merge(shard.id(), doneFor(shard.id()), Math::min);
                done.remove(shard.id());
                // No shard would ask this node again, and its log still has their entries.
                hasLostLastShard |= replicas.copies().stream().allMatch(id -> id == ShardEntry.CONTROL_GROUP);
            }
        }
        shards.all().forEach(shard -> known.put(shard.id(), shard));
    }

    private CompletableFuture<Void> rewrite() {
        boolean hadLostLastShard = hasLostLastShard;
        long ended = endedTenantsDue();
        left.forEach((shard, rewrites) -> leftEarlier.merge(shard, rewrites, Math::min));
        left.clear();
        Map<Shard, Long> asked = new LinkedHashMap<>();
        shards.all().forEach(shard -> asked.put(shard, shard.rewrites()));
        return Sweep.over(asked.keySet(), 1, shard -> caughtUp(shard).thenCompose(_ -> shard.prepareRewrite()))
                .thenCompose(_ -> replicas.rewriteFiles())
                .thenCompose(_ -> cold.wipe())
                .thenCompose(_ -> scratch.wipe())
                .thenRun(() -> {
                    hasLostLastShard &= !hadLostLastShard;
                    hasRewritten = true;
                    leftEarlier.clear();
                    done.put(ENDED_TENANTS, ended);
                    followReplicas();
                    asked.keySet().retainAll(shards.all());
                    asked.forEach((shard, rewrites) -> done.put(shard.id(), rewrites));
                });
    }

    /** The commands that came before the order may still be in their tenants' queues. */
    private static CompletableFuture<Void> caughtUp(Shard shard) {
        return Futures.all(shard.tenants().stream()
                .filter(TenantReplica::hasWork)
                .map(TenantReplica::untilCaughtUp)
                .toList());
    }

    private void load() {
        try {
            ByteReader in = file.load();
            if (in != null) {
                done.putAll(PurgeMessages.readByShard(in));
            }
        } catch (IOException | MalformedException damaged) {
            done.clear(); // That only costs a rewrite.
        }
        saved = Map.copyOf(done);
    }

    private void saveIfChanged() {
        if (!isSaving && !done.equals(saved)) {
            isSaving = true;
            Map<Integer, Long> saving = Map.copyOf(done);
            ByteWriter body = PurgeMessages.encodeByShard(done);
            InternalErrors.whenDone(file.save(body.toBytes()), (_, failure) -> {
                isSaving = false;
                saved = failure == null ? saving : saved;
            });
        }
    }
}
