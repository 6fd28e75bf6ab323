package io.idgraph.backup.restore;

import io.idgraph.backup.archive.ArchivePaths;
import io.idgraph.backup.archive.ArchivedBars;
import io.idgraph.backup.archive.Registers;
import io.idgraph.backup.logarchive.ArchivedRun;
import io.idgraph.backup.replay.LaterBars;
import io.idgraph.backup.replay.LaterLog;
import io.idgraph.backup.replay.LostErasures;
import io.idgraph.backup.replay.Replay;
import io.idgraph.backup.replay.Witness;
import io.idgraph.backup.snapshot.Patience;
import io.idgraph.cluster.api.Editions;
import io.idgraph.cluster.api.RestoreProgress;
import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.history.LogSource;
import io.idgraph.cluster.state.CounterJump;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.control.api.TenantLineage;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Policy;
import io.idgraph.graph.policy.PolicyChange;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.ServiceException;
import io.idgraph.rpc.Sweep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds one tenant as a stand-in, and gives it the name only when it is whole. After a failure the stand-in is given up. */
final class TenantRestore {
    private static final long PATIENCE_MILLIS = 30_000;
    private static final String NO_WITNESS =
            "a sweep that was called off may be finished, since its last state could not be read";

    /** About how many records of a snapshot are loaded in the time that one event is replayed. */
    private static final int WEIGHT_OF_EVENT = 5;

    private final LeaderContext context;
    private final RestoreJob.Tools tools;
    private final Patience patience;
    private final RestoreRequest request;
    private final String name;
    private final Origin origin;
    private final Base base;

    /** The source, or a relative with its name, if this cluster has either. */
    private final @Nullable TenantEntry live;

    /** A relative knows nothing of what the source removed after they parted. */
    private final boolean hasSourceItself;

    private final List<StandInBuild> builds = new ArrayList<>();
    private final StandInBuild build;
    private final List<LaterBars.Source> removals = new ArrayList<>();

    /** The folders whose lost removals the operator has accepted. */
    private final Set<ArchivedBars> incomplete = new HashSet<>();

    private final List<Witness> witnesses = new ArrayList<>();
    /** What the operator has accepted, perhaps unseen. */
    private final Set<String> losses = new LinkedHashSet<>();

    private @Nullable ArchivedRun log;
    /** The position that was asked for, or else the last that a cluster of this level can reach. */
    private long to;

    private boolean hasLostErasures;
    private boolean isBuilding;
    private boolean isGivenUp;

    /** @param namesake this cluster's tenant with the source's name */
    TenantRestore(
            RestoreJob.Tools tools,
            RestoreRequest request,
            String name,
            Origin origin,
            @Nullable TenantEntry namesake) {
        this.tools = tools;
        this.request = request;
        this.name = name;
        this.origin = origin;
        context = tools.context();
        patience = new Patience(context.loop(), PATIENCE_MILLIS);
        base = origin.base();
        to = request.to();
        build = newBuild(origin, name);
        live = namesake != null
                        && namesake.lineage().root() == base.lineage().root()
                        && origin.search()
                                .registers()
                                .sharesName(
                                        namesake.lineage(),
                                        namesake.name(),
                                        origin.latest().lineage())
                ? namesake
                : null;
        hasSourceItself = namesake != null
                && namesake.lineage().id() == origin.latest().lineage().id();
        origin.bars()
                .forEach(folder -> removals.add((after, taker) -> patience.with(() -> incomplete.contains(folder)
                        ? folder.forEachLeft(after, taker).thenAccept(_ -> {})
                        : folder.forEach(after, taker))));
        if (live != null) {
            removals.add(new LiveSource(context, patience, live, origin.bars(), this::acceptLostErasures));
        }
    }

    String name() {
        return name;
    }

    Origin origin() {
        return origin;
    }

    /** Those of its stand-ins. */
    Stream<TenantLineage> lineages() {
        return builds.stream().map(StandInBuild::lineage);
    }

    /** One under another name has nothing to do with its source's keys. */
    boolean isCopy() {
        return !name.equals(origin.latest().name());
    }

    List<KeyEntry> keys() {
        int level = context.directory().level();
        return isCopy()
                ? List.of()
                : origin.latest().keys().stream()
                        .filter(key -> key.fitsLevel(level))
                        .toList();
    }

    /** The source may have gone on, with erasures of which neither the archive nor this cluster knows. */
    void requireArchiveInUse() {
        Registers registers = origin.search().registers();
        boolean wantsPresent = request.to() == RestoreRequest.END && !isCopy();
        if ((wantsPresent && registers.wasLeft(origin.latest().cluster()))
                || (!hasSourceItself && registers.wasLeft(origin.lastCluster()))) {
            acceptLostErasures(
                    "cluster " + ArchivePaths.number(origin.latest().cluster())
                            + ", or one restored from it, went on without this archive, which lacks its later events and erasures");
        }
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
        return endBeforeLaterLevel().thenCompose(_ -> requireConsent(run));
    }

    private CompletableFuture<Void> endBeforeLaterLevel() {
        Edition edition = Editions.at(context.directory().level());
        if (log == null || to != RestoreRequest.END || edition == Edition.CURRENT) {
            return CompletableFuture.completedFuture(null);
        }
        return new LaterLog(context.loop(), log, base.position())
                .endOf(edition)
                .thenAccept(end -> end.filter(position -> position > 0).ifPresent(position -> {
                    to = position;
                    losses.add(Editions.REST_IS_LATER + "; --yes gives the tenant up to position " + position);
                }));
    }

    private CompletableFuture<Void> requireConsent(@Nullable ArchivedRun run) {
        if (run != null && run.doubts().otherHistory() != null) {
            if (run.doubts().needsChoice()) {
                throw new ServiceException(
                        Failure.CONFLICT, run.doubts().otherHistory() + "; choose one with --cluster");
            }
            losses.add(run.doubts().otherHistory() + "; --yes takes the history that went furthest");
        }
        long end = run == null ? base.position() : run.end();
        if (end == 0) {
            throw Origin.noSnapshotBefore(origin.oldest());
        }
        lossPast(end, run == null ? null : run.flaw()).ifPresent(losses::add);
        if (run == null && !hasSourceItself) {
            acceptLostErasures("it is a lone snapshot of a tenant that this cluster does not have,"
                    + " so anybody who was erased since would come back");
        }
        return Sweep.over(
                        origin.bars(),
                        1,
                        folder -> patience.with(() -> folder.flawsAfter(Math.min(end, to)))
                                .thenAccept(flaws -> {
                                    if (!flaws.isEmpty()) {
                                        incomplete.add(folder);
                                        acceptLostErasures(
                                                flaws.getFirst() + ", so those whom it erased would come back");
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
        Optional.ofNullable(flawOfLog).ifPresent(flaws::add);
        if (end < origin.furthest()) {
            flaws.add("no log leads to its snapshot at position " + origin.furthest());
        }
        return flaws.isEmpty()
                ? Optional.empty()
                : Optional.of(String.join("; ", flaws) + ", so nothing can be restored past position " + end
                        + "; --yes or " + remedy);
    }

    long eraOnRecord() {
        return Math.max(origin.eraOnRecord(), log == null ? 0 : CounterJump.eraOf(log.highest()));
    }

    double weight() {
        return 1 + base.identifiers() + WEIGHT_OF_EVENT * (double) eventsUpTo(Long.MAX_VALUE);
    }

    double share() {
        return (build.loaded() * (1 + base.identifiers()) + WEIGHT_OF_EVENT * (double) eventsUpTo(build.reached()))
                / weight();
    }

    /** @param beforeOpening may fail the restore */
    CompletableFuture<RestoreProgress.Result> run(long era, Supplier<CompletableFuture<?>> beforeOpening) {
        isBuilding = true;
        return addLatestRemovals()
                .thenCompose(_ -> addArchivedWitness(era))
                .thenCompose(_ ->
                        build.run(log, to, made -> addLiveWitness().thenCompose(_ -> finish(made, era, beforeOpening))))
                .whenComplete((_, thrown) -> {
                    isBuilding = false;
                    if (thrown != null) {
                        giveUp();
                    } else {
                        builds.stream().skip(1).forEach(StandInBuild::giveUp);
                    }
                })
                .thenCompose(_ -> resendErasuresFrom())
                .thenApply(resendFrom -> new RestoreProgress.Result(
                        name,
                        RestoreProgress.Status.RESTORED,
                        build.reached(),
                        keys().size(),
                        !origin.hasLog(),
                        null,
                        List.copyOf(losses),
                        resendFrom));
    }

    void giveUp() {
        isGivenUp = true;
        builds.forEach(StandInBuild::giveUp);
    }

    private StandInBuild newBuild(Origin from, String as) {
        if (isGivenUp) {
            throw RestoreJob.calledOff();
        }
        builds.add(new StandInBuild(context, patience, request, as, from));
        return builds.getLast();
    }

    /** A source that lives on here is asked instead. */
    private CompletableFuture<Void> addLatestRemovals() {
        if (log == null || hasSourceItself) {
            return CompletableFuture.completedFuture(null);
        }
        List<String> lost = new ArrayList<>();
        return new LatestRemovals(tools, patience, origin, newest -> newBuild(newest, name), lost::add)
                .past(Math.min(to, log.end()), log)
                .thenAccept(pages -> removals.add(origin.bars().size(), (_, taker) -> Sweep.over(pages, 1, taker)))
                .exceptionally(thrown -> {
                    ServiceException cause = ServiceException.of(thrown);
                    if (Patience.mayPass(cause)) {
                        throw cause;
                    }
                    if (Editions.at(context.directory().level()) != Edition.CURRENT) {
                        throw new ServiceException(
                                Failure.CONFLICT, Editions.ERASURES_ARE_LATER + " (" + cause.getMessage() + ")");
                    }
                    acceptLostErasures("its last erasures could not be worked out from its log: " + cause.getMessage());
                    return null;
                })
                .thenRun(() -> lost.forEach(why -> acceptLostErasures(why + ", so erased people may come back")));
    }

    private CompletableFuture<Void> addArchivedWitness(long era) {
        if (log == null || origin.endsWith(log) || hasSourceItself) {
            return CompletableFuture.completedFuture(null);
        }
        String unusedName = "last-" + build.lineage().text();
        return new Witnesses(tools, patience, origin)
                .archived(Math.min(to, log.end()), era, last -> newBuild(last, unusedName))
                .thenAccept(found -> found.ifPresent(witnesses::add))
                .exceptionally(thrown -> doWithout(NO_WITNESS, thrown));
    }

    private CompletableFuture<Void> addLiveWitness() {
        if (live == null) {
            return CompletableFuture.completedFuture(null);
        }
        return new Witnesses(tools, patience, origin)
                .live(live)
                .thenAccept(found -> found.ifPresent(witnesses::add))
                .exceptionally(thrown -> {
                    if (wentOnPastLog()) {
                        accept(NO_WITNESS + ": " + ServiceException.of(thrown).getMessage());
                    }
                    return null;
                });
    }

    /** Consent to a loss is none to a failure that may pass. */
    private @Nullable Void doWithout(String what, Throwable thrown) {
        ServiceException cause = ServiceException.of(thrown);
        if (Patience.mayPass(cause)) {
            throw cause;
        }
        accept(what + ": " + cause.getMessage());
        return null;
    }

    private void accept(String loss) {
        if (!request.acceptsLoss()) {
            throw new ServiceException(Failure.CONFLICT, loss + ". Try again, or add --yes");
        }
        losses.add(loss);
    }

    private void acceptLostErasures(String loss) {
        String others = losses.stream().map(other -> other + ". Also, ").collect(Collectors.joining());
        LostErasures.requireConsent(request.acceptsLostErasures(), others + loss);
        losses.add(loss);
        hasLostErasures = true;
    }

    /** Null if the source lives on here, has not just gone back, and has given all its erasures. */
    private CompletableFuture<@Nullable Long> resendErasuresFrom() {
        if (hasSourceItself
                && !hasLostErasures
                && !context.directory().backups().awaitsArchive()) {
            return CompletableFuture.completedFuture(null);
        }
        long snapshotMillis = base.start().millis();
        return log == null || (hasLostErasures && to < log.end())
                ? CompletableFuture.completedFuture(LostErasures.resendFrom(snapshotMillis))
                : LostErasures.resendFrom(snapshotMillis, log).thenApply(millis -> millis);
    }

    private CompletableFuture<Void> finish(TenantEntry made, long era, Supplier<CompletableFuture<?>> beforeOpening) {
        requireEnd(build.reached());
        var later = new LaterBars(
                build.reached(),
                removals,
                Objects.requireNonNullElse(log, LogSource.NONE),
                wentOnPastLog(),
                context.directory().roughMillis(),
                witnesses);
        return new Replay(context.loop(), context.groups())
                .finish(made, era, later, policy -> withPartitions(Objects.requireNonNull(policy)))
                .thenCompose(last -> beforeOpening.get().thenApply(_ -> last))
                .thenCompose(last -> patience.with(() -> context.directory()
                        .standIns()
                        .open(made, last.policy().partitions(), keys(), context.deadline())));
    }

    private boolean wentOnPastLog() {
        boolean isArchivingThere =
                hasSourceItself && context.directory().backups().setting().cluster() == base.cluster();
        // A relative that is a witness went on beside the log, and does not outdate it.
        boolean wentOnHere =
                hasSourceItself ? !isArchivingThere || !witnesses.isEmpty() : live != null && witnesses.isEmpty();
        return wentOnHere || (log != null && !origin.endsWith(log));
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
        long end = Math.min(Math.min(position, to), log == null ? 0 : log.end());
        return Math.clamp(end - base.position(), 0, Integer.MAX_VALUE);
    }
}
