package io.idgraph.backup.snapshot;

import io.idgraph.backup.snapshot.SnapshotMessages.LoadHome;
import io.idgraph.backup.snapshot.SnapshotMessages.LoadRecords;
import io.idgraph.backup.snapshot.SnapshotMessages.ObjectLoad;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.state.TenantRef;
import io.idgraph.cluster.state.View;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.placement.Placement;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.DoubleConsumer;

/**
 * Fills a stand-in from a snapshot, from any node. Each of its shards fetches the objects that can hold its records, one
 * at a time, and commits each as a write set. The home comes last, as a moving home does. Both count a repeat once, so
 * any step can be sent again, to any leader.
 */
public record SnapshotLoader(LeaderContext context) {
    /** Outlasts a node's restart, and the freeing of an earlier attempt's records. */
    private static final long PATIENCE_MILLIS = 30_000;

    /** A store has a minute to answer. */
    private static final long STEP_MILLIS_MAX = 70_000;

    /** The stand-in is then at the snapshot's position, and unfinished. Progress goes from 0 to 1. */
    public CompletableFuture<Void> load(
            String url, SnapshotManifest snapshot, TenantEntry standIn, DoubleConsumer progress) {
        return new Load(url, snapshot, standIn, progress).run();
    }

    /** With as many shards as before, each reads one part. */
    private static Placement placementOn(List<Integer> shards, Placement source) {
        return source.shards().size() == shards.size() && source.nextMove(source.shards()) == null
                ? source.on(shards)
                : Placement.even(shards);
    }

    private final class Load {
        private final String url;
        private final SnapshotManifest snapshot;
        private final TenantEntry standIn;
        private final DoubleConsumer progress;
        private final Placement placement;
        private final SortedMap<Integer, List<SnapshotObject>> objectsByShard = new TreeMap<>();
        private final int steps;
        private int stepsDone;
        private boolean hasFailed;

        Load(String url, SnapshotManifest snapshot, TenantEntry standIn, DoubleConsumer progress) {
            this.url = url;
            this.snapshot = snapshot;
            this.standIn = standIn;
            this.progress = progress;
            placement = placementOn(standIn.wantedShards(), snapshot.head().placement());
            dealObjects(snapshot.head().placement());
            steps = snapshot.home().objects()
                    + objectsByShard.values().stream().mapToInt(List::size).sum();
        }

        CompletableFuture<Void> run() {
            return Sweep.over(placement.shards(), placement.shards().size(), shard -> loadRecords(shard, 0))
                    .whenComplete((_, thrown) -> hasFailed = thrown != null)
                    .thenCompose(_ -> loadHome(snapshot.home().objectsIn(snapshot.id()), 0, 0));
        }

        private void dealObjects(Placement source) {
            SortedMap<Integer, SortedSet<Integer>> partsByShard = new TreeMap<>();
            for (long point = 0;
                    point < Keys.POINTS;
                    point = Math.min(source.rangeEnd(point), placement.rangeEnd(point))) {
                partsByShard
                        .computeIfAbsent(placement.shardOf(point), _ -> new TreeSet<>())
                        .add(source.shardIndexOfKey(Keys.firstKeyOf(point)));
            }
            partsByShard.forEach((shard, parts) -> objectsByShard.put(
                    shard,
                    parts.stream()
                            .flatMap(part -> snapshot.slices().get(part).objectsIn(snapshot.id()).stream())
                            .toList()));
        }

        private CompletableFuture<Integer> loadRecords(int shard, int done) {
            List<SnapshotObject> objects = Objects.requireNonNull(objectsByShard.get(shard));
            if (done == objects.size()) {
                return CompletableFuture.completedFuture(done);
            }
            ByteWriter request = new LoadRecords(
                            loadOf(shard, objects.get(done)), done + 1L, snapshot.position(), placement)
                    .encode();
            return step(shard, Method.LOAD_RECORDS, request).thenCompose(_ -> loadRecords(shard, done + 1));
        }

        private CompletableFuture<Void> loadHome(List<SnapshotObject> objects, int done, int nextChunk) {
            if (done == objects.size()) {
                return CompletableFuture.completedFuture(null);
            }
            ObjectLoad load = loadOf(standIn.home(), objects.get(done));
            boolean isLast = done == objects.size() - 1;
            ByteWriter request = new LoadHome(
                            load, nextChunk, isLast, view(), snapshot.head().continuity())
                    .encode();
            return step(standIn.home(), Method.LOAD_HOME, request)
                    .thenCompose(reply -> loadHome(objects, done + 1, reply.smallVarint()));
        }

        private View view() {
            SortedMap<Integer, Long> epochs = new TreeMap<>();
            objectsByShard.forEach((shard, objects) -> epochs.put(shard, (long) objects.size()));
            return new View(snapshot.position(), Collections.max(epochs.values()), 0, placement, epochs);
        }

        private ObjectLoad loadOf(int shard, SnapshotObject object) {
            return new ObjectLoad(shard, new TenantRef(standIn.id(), standIn.seed()), url, object);
        }

        private CompletableFuture<ByteReader> step(int shard, Method method, ByteWriter request) {
            return new Patience(context.loop(), PATIENCE_MILLIS)
                    .with(() -> {
                        if (hasFailed || context.directory().cachedTenant(standIn.id()) == null) {
                            throw new ServiceException(
                                    Failure.CONFLICT, "the loading of the tenant has been called off");
                        }
                        return context.groups()
                                .toLeader(shard, method, request, context.loop().millis() + STEP_MILLIS_MAX)
                                .thenApply(Setbacks::open);
                    })
                    .thenApply(reply -> {
                        progress.accept((double) ++stepsDone / steps);
                        return reply;
                    });
        }
    }
}
