package io.idgraph.cluster.restore;

import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.cluster.logarchive.ArchivedRun;
import io.idgraph.cluster.replay.LaterBars;
import io.idgraph.cluster.replay.Replay;
import io.idgraph.cluster.snapshot.Patience;
import io.idgraph.cluster.snapshot.SnapshotLoader;
import io.idgraph.cluster.snapshot.SnapshotManifest;
import io.idgraph.cluster.state.Leap;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.StandIns;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds one tenant as a stand-in, and gives it the name only when it is whole. After a failure the stand-in is given up. */
final class TenantRestore {
    private static final long PATIENCE_MILLIS = 30_000;

    /** The cluster may have to make shards first. */
    private static final long MAKING_MILLIS = 60_000;

    /** About how many records of a snapshot are loaded in the time that one event is replayed. */
    private static final int WEIGHT_OF_EVENT = 5;

    private final LeaderContext context;
    private final StandIns standIns;
    private final Patience patience;
    private final RestoreRequest request;
    private final String name;
    private final Origin origin;
    private final SnapshotManifest snapshot;
    private final TenantLineage lineage;
    private final List<LaterBars.Source> removals = new ArrayList<>();
    private @Nullable ArchivedRun log;
    private @Nullable TenantEntry standIn;
    private boolean isBuilding;
    private boolean isGivenUp;
    private double loaded;
    private long reached;

    /** @param namesake this cluster's tenant with the source's name */
    TenantRestore(
            LeaderContext context, RestoreRequest request, String name, Origin origin, @Nullable TenantEntry namesake) {
        this.context = context;
        this.request = request;
        this.name = name;
        this.origin = origin;
        standIns = context.directory().standIns();
        patience = new Patience(context.loop(), PATIENCE_MILLIS);
        snapshot = origin.snapshot();
        lineage = snapshot.lineage().child(context.loop().random().nextLong());
        reached = snapshot.position();
        origin.bars()
                .forEach(folder -> removals.add((after, taker) -> patience.with(() -> folder.forEach(after, taker))));
        if (namesake != null && namesake.lineage().root() == lineage.root()) {
            removals.add(new LiveSource(context, patience, namesake, origin.bars(), request.acceptsLoss()));
        }
        if (!origin.hasLog()) {
            requireReachable(reached, null);
        }
    }

    String name() {
        return name;
    }

    Origin origin() {
        return origin;
    }

    TenantLineage lineage() {
        return lineage;
    }

    /** One under another name has nothing to do with its source's keys. */
    boolean isCopy() {
        return !name.equals(origin.latest().name());
    }

    List<KeyEntry> keys() {
        return isCopy() ? List.of() : origin.latest().keys();
    }

    boolean isBuilding() {
        return isBuilding;
    }

    /** Throws unless the log leads to where the restore is to end. */
    void follow(ArchivedRun run) {
        log = run;
        requireReachable(run.end(), run.flaw());
    }

    private void requireReachable(long end, @Nullable String flawOfLog) {
        boolean wantsAll = request.to() == RestoreRequest.END;
        String flaw = flawOfLog == null && wantsAll && end < origin.furthest()
                ? "no log leads to its snapshot at position " + origin.furthest()
                : flawOfLog;
        if (wantsAll ? flaw != null && !request.acceptsLoss() : request.to() > end) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    (flaw == null ? "the archive has nothing" : flaw + ", so nothing can be restored")
                            + " past position " + end + "; " + (wantsAll ? "--yes or " : "") + "--to " + end
                            + " gives what comes before");
        }
    }

    long eraOnRecord() {
        return Math.max(origin.eraOnRecord(), log == null ? 0 : Leap.eraOf(log.highest()));
    }

    double weight() {
        return 1 + snapshot.head().identifiers() + WEIGHT_OF_EVENT * (double) eventsUpTo(Long.MAX_VALUE);
    }

    double share() {
        return (loaded * (1 + snapshot.head().identifiers()) + WEIGHT_OF_EVENT * (double) eventsUpTo(reached))
                / weight();
    }

    /** @param clusterKeys come with it, beside its own */
    CompletableFuture<RestoreProgress.Result> run(long era, Supplier<List<KeyEntry>> clusterKeys) {
        isBuilding = true;
        List<KeyEntry> keys = keys();
        return patience.with(() -> standIns.make(wish(), context.loop().millis() + MAKING_MILLIS))
                .thenCompose(made -> build(made, era).thenCompose(last -> {
                    List<KeyEntry> all = Stream.concat(keys.stream(), clusterKeys.get().stream())
                            .toList();
                    int partitions = last.policy().partitions();
                    return patience.with(() -> standIns.open(made, partitions, all, context.deadline()));
                }))
                .whenComplete((_, thrown) -> {
                    isBuilding = false;
                    if (thrown != null) {
                        giveUp();
                    }
                })
                .thenApply(_ -> new RestoreProgress.Result(
                        name, RestoreProgress.Status.RESTORED, reached, keys.size(), !origin.hasLog(), null));
    }

    /** If the call is lost, {@link AbandonedRestores} does it. */
    void giveUp() {
        isGivenUp = true;
        if (standIn != null) {
            Futures.detach(standIns.giveUp(standIn, context.deadline()));
        }
    }

    private StandIns.Wish wish() {
        boolean isChosen = request.partitions() > 0;
        int shards = isChosen ? request.partitions() : snapshot.head().partitions();
        return new StandIns.Wish(
                name,
                snapshot.seed(),
                lineage,
                StandIns.NO_TENANT,
                shards,
                isChosen ? 0 : snapshot.memoryBytes(),
                origin.latest().quota());
    }

    private CompletableFuture<Replay.Finished> build(TenantEntry made, long era) {
        standIn = made;
        if (isGivenUp) {
            throw RestoreJob.calledOff();
        }
        var replay = new Replay(context.loop(), context.groups());
        return new SnapshotLoader(context)
                .load(request.url(), snapshot, made, share -> loaded = share)
                .thenCompose(_ -> log == null
                        ? CompletableFuture.completedFuture(snapshot.position())
                        : replay.run(made, log, request.to(), position -> reached = position))
                .thenCompose(position -> {
                    reached = position;
                    requireEnd(position);
                    return replay.finish(
                            made,
                            era,
                            new LaterBars(
                                    position,
                                    removals,
                                    Objects.requireNonNullElse(log, LogSource.NONE),
                                    context.directory().roughMillis()),
                            policy -> withPartitions(Objects.requireNonNull(policy)));
                })
                .exceptionallyCompose(thrown -> context.directory().cachedTenant(made.id()) == null
                        ? ServiceException.failed(
                                Failure.CONFLICT, "the restore was called off, or a later one has taken over")
                        : CompletableFuture.failedFuture(thrown));
    }

    private void requireEnd(long position) {
        if (request.to() != RestoreRequest.END && position != request.to()) {
            throw new ServiceException(
                    Failure.CONFLICT,
                    "its log leaps over position " + request.to() + "; the last before that is " + position);
        }
    }

    /** Otherwise the tenant would be spread again as its policy asks. */
    private Policy withPartitions(Policy policy) {
        return request.partitions() == 0
                ? policy
                : new PolicyChange(null, null, null, null, null, request.partitions()).applyTo(policy);
    }

    /** Only a guide, since a leap counts as a great many. */
    private long eventsUpTo(long position) {
        long end = Math.min(Math.min(position, request.to()), log == null ? 0 : log.end());
        return Math.clamp(end - snapshot.position(), 0, Integer.MAX_VALUE);
    }
}
