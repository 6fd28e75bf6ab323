package io.idgraph.cluster.restore;

import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.archive.ArchivedBars;
import io.idgraph.cluster.archive.Sweep;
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
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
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

    /** The folders whose lost removals the operator has accepted. */
    private final Set<ArchivedBars> incomplete = new HashSet<>();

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
                .forEach(folder -> removals.add((after, taker) -> patience.with(() -> incomplete.contains(folder)
                        ? folder.forEachLeft(after, taker).thenAccept(_ -> {})
                        : folder.forEach(after, taker))));
        if (namesake != null && namesake.lineage().root() == lineage.root()) {
            removals.add(new LiveSource(context, patience, namesake, origin.bars(), request.acceptsLoss()));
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

    /**
     * Fails unless the archive has all that the restore needs, and then names every loss that the operator could accept.
     *
     * @param run null for a lone snapshot
     */
    CompletableFuture<Void> follow(@Nullable ArchivedRun run) {
        log = run;
        long end = run == null ? snapshot.position() : run.end();
        List<String> losses = new ArrayList<>(
                lossPast(end, run == null ? null : run.flaw()).stream().toList());
        return Sweep.over(
                        origin.bars(),
                        1,
                        folder -> patience.with(() -> folder.flawsAfter(Math.min(end, request.to())))
                                .thenAccept(flaws -> {
                                    if (!flaws.isEmpty()) {
                                        incomplete.add(folder);
                                        losses.add(
                                                flaws.getFirst()
                                                        + "; with --yes, those whom it erased come back, and must be erased again");
                                    }
                                }))
                .thenRun(() -> {
                    if (!losses.isEmpty() && !request.acceptsLoss()) {
                        throw new ServiceException(Failure.CONFLICT, String.join(". Also, ", losses));
                    }
                });
    }

    /** Throws if the position that was asked for is out of reach. */
    private Optional<String> lossPast(long end, @Nullable String flawOfLog) {
        String remedy = "--to " + end + " gives what comes before";
        if (request.to() != RestoreRequest.END) {
            if (request.to() > end) {
                throw new ServiceException(
                        Failure.CONFLICT,
                        (flawOfLog == null ? "the archive has nothing" : flawOfLog + ", so nothing can be restored")
                                + " past position " + end + "; " + remedy);
            }
            return Optional.empty();
        }
        List<String> flaws = new ArrayList<>(origin.doubts());
        if (flawOfLog != null || end < origin.furthest()) {
            flaws.add(Objects.requireNonNullElse(
                    flawOfLog, "no log leads to its snapshot at position " + origin.furthest()));
        }
        return flaws.isEmpty()
                ? Optional.empty()
                : Optional.of(String.join("; ", flaws) + ", so nothing can be restored past position " + end
                        + "; --yes or " + remedy);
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

    CompletableFuture<RestoreProgress.Result> run(long era) {
        isBuilding = true;
        List<KeyEntry> keys = keys();
        return patience.with(() -> standIns.make(wish(), context.loop().millis() + MAKING_MILLIS))
                .thenCompose(made -> build(made, era).thenCompose(last -> {
                    int partitions = last.policy().partitions();
                    return patience.with(() -> standIns.open(made, partitions, keys, context.deadline()));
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
