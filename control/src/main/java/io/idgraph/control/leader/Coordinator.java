package io.idgraph.control.leader;

import io.idgraph.control.api.ClusterView;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Levels;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.CatalogImage;
import io.idgraph.control.catalog.Change;
import io.idgraph.control.catalog.Leaps;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.message.LeaderRoster;
import io.idgraph.control.message.Report;
import io.idgraph.control.placement.HomeChooser;
import io.idgraph.control.placement.LeaderTransfer;
import io.idgraph.control.placement.MoveWatch;
import io.idgraph.control.placement.Observations;
import io.idgraph.control.placement.Planner;
import io.idgraph.platform.InternalErrors;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Counters;
import io.idgraph.replication.Group;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control leader for one term. In each round it records what the reports have shown or, if there is nothing to
 * record, runs the planner. A round waits for the previous one to commit, so no plan is made twice.
 */
public final class Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);
    private static final long HURRY_MILLIS = 20;

    private static final Problem KEYS_SUSPENDED = new Problem(
            "keys_suspended",
            "the tenants' keys get 503, since the cluster was restored and may have forgotten revocations, erasures and deletions. Repeat those, then run: idgraph keys resume");
    private static final Problem PLANNER_FAILED = new Problem(
            "planner_failed",
            "a bug keeps the control leader from planning, so no replica is rebuilt or moved. Its log has the exception");

    private final Loop loop;
    private final ControlSettings settings;
    private final Group group;
    private final Catalog catalog;
    private final Reports reports;
    private final MoveWatch moves;
    private final PlanningGate repairs = new PlanningGate();
    private final PlanningGate balances = new PlanningGate();
    private final Map<Integer, LeaderTransfer> handovers = new HashMap<>();
    private Loop.Timer timer = () -> {};
    private @Nullable HomeChooser homes;
    private boolean caughtUp;
    private boolean hasLeapt;
    private boolean committing;
    private boolean planning;
    private boolean hurried;
    private boolean stopped;
    private long nextBalance;
    private long nextPlan = Long.MIN_VALUE;
    private List<Problem> problems = List.of();
    private final WaitingRequests requests = new WaitingRequests();

    private @Nullable CompletableFuture<Void> overtaking;
    private CompletableFuture<Void> firstRaise = CompletableFuture.completedFuture(null);
    private boolean accountedFor;
    private LeaderRoster roster = LeaderRoster.NONE;
    private long nextRoster = Long.MIN_VALUE;

    Coordinator(Loop loop, ControlSettings settings, Group group, Catalog catalog, MoveWatch moves, Outages outages) {
        this.moves = moves;
        this.loop = loop;
        this.settings = settings;
        this.group = group;
        this.catalog = catalog;
        reports = new Reports(settings, catalog, outages, loop.millis());
        // Rates need two load reports from every node. A new cluster has none to wait for.
        nextBalance = loop.millis()
                + (catalog.tenants().isEmpty() ? 2 * settings.heartbeatMillis() : 3 * settings.balanceMillis());
        hurry();
    }

    public boolean isLeading() {
        return !stopped && group.isLeader();
    }

    public List<Problem> problems() {
        if (!isLeading()) {
            return List.of();
        }
        return catalog.losses().areKeysSuspended()
                ? Stream.concat(problems.stream(), Stream.of(KEYS_SUSPENDED)).toList()
                : problems;
    }

    void stop() {
        stopped = true;
        timer.cancel();
    }

    public Catalog catalog() {
        return catalog;
    }

    /** Completes once the catalog has everything committed before the call. */
    CompletableFuture<Void> barrier() {
        return group.readBarrier();
    }

    /** Completes once the catalog has all that earlier leaders committed, and is past the first level. Free after the first time. */
    CompletableFuture<Void> whenCaughtUp() {
        return caughtUp
                ? CompletableFuture.completedFuture(null)
                : barrier().thenCompose(_ -> leaveFirstLevel()).thenRun(() -> caughtUp = true);
    }

    /** A member that is down must not hold this up, and is let in again only with a release that can follow. */
    private CompletableFuture<Void> leaveFirstLevel() {
        if (catalog.level() == Levels.FIRST && firstRaise.isDone()) {
            var following = new Levels(Levels.SECOND, Levels.SECOND);
            Stream<Change> older = catalog.nodes().stream()
                    .filter(node -> !node.isRetired() && !node.info().levels().contains(Levels.SECOND))
                    .map(node -> new Change.NodeJoined(node.info().with(following), node.incarnation()));
            firstRaise = commit(Stream.concat(older, Stream.of(new Change.LevelRaised(Levels.SECOND)))
                    .toList());
        }
        return catalog.level() == Levels.FIRST ? firstRaise : CompletableFuture.completedFuture(null);
    }

    /**
     * A copy that is ahead of a catalog which lacks nothing committed has lost changes. The catalog leaps past it, which
     * shows every node that the two have forked.
     */
    CompletableFuture<Void> overtake(long copyVersion, long copyGeneration) {
        if (copyVersion <= catalog.version()) {
            return CompletableFuture.completedFuture(null);
        }
        if (copyGeneration > group.generation()) {
            throw ServiceException.tryOtherNode();
        }
        return barrier().thenCompose(_ -> {
            if (copyVersion > catalog.version() && (overtaking == null || overtaking.isDone())) {
                LOG.warn("A node knows of changes that the control group has lost");
                int seconds = Counters.secondsOfLoss(loop.wallMillis(), loop.random());
                overtaking = commit(List.of(Leaps.pastLoss(copyVersion, seconds, loop.random())));
            }
            return overtaking == null || overtaking.isDone() ? CompletableFuture.completedFuture(null) : overtaking;
        });
    }

    /** Whether every node has been heard or given up on, and the catalog has all that they told. */
    boolean isEveryNodeAccountedFor() {
        return accountedFor;
    }

    CompletableFuture<Void> commit(List<Change> changes) {
        if (hasLeapt) {
            return group.propose(ControlMachine.entryOf(changes)).thenAccept(_ -> {});
        }
        hasLeapt = true;
        Change leap = Leaps.atElection(catalog.version(), loop.random());
        return commit(Stream.concat(Stream.of(leap), changes.stream()).toList())
                .whenComplete((_, thrown) -> hasLeapt = thrown == null);
    }

    /** Takes a heartbeat, and gives the handovers that its sender is to make. */
    List<LeaderTransfer> hear(Report report, long copyVersion) {
        boolean isInStep =
                copyVersion == 0 || (copyVersion <= catalog.version() && catalog.hasChangesAfter(copyVersion));
        reports.take(report, isInStep, loop.millis());
        accountedFor &= isInStep;
        if (reports.isNews(report)) {
            accountedFor = false;
            hurry();
        }
        String node = report.info().id();
        report.coldCopies().forEach(shard -> moves.noteColdCopy(shard, node, loop.millis()));
        if (isInStep
                && copyVersion > catalog.retiredAt(node)
                && catalog.unconfirmedLeavers().contains(node)
                && !committing) {
            record(List.of(new Change.NodeLeft(node)));
        }
        if (homes != null && homes.isEmpty() && !report.leads().isEmpty()) {
            homes = null;
        }
        List<LeaderTransfer> orders = new ArrayList<>();
        for (Report.Lead lead : report.leads()) {
            Stream.of(handovers.remove(lead.group()), moves.takeHandover(lead.group()))
                    .filter(Objects::nonNull)
                    .forEach(orders::add);
        }
        return orders;
    }

    /** Heartbeats do not pass through here, so that a flood of requests makes no node look dead. */
    WaitingRequests requests() {
        return requests;
    }

    /** Made afresh less often in a large cluster, where it costs more and more nodes ask. */
    LeaderRoster roster() {
        if (loop.millis() >= nextRoster) {
            nextRoster = loop.millis() + catalog.nodes().size();
            roster = LeaderRoster.of(reports.observeNodes(loop.millis()));
        }
        return roster;
    }

    ClusterView view() {
        return reports.observeShards(loop.millis()).view(catalog, group.leader(), reports.problems(loop.millis()));
    }

    boolean lacksLoadsOf(Report report) {
        return reports.lacksLoadsOf(report);
    }

    /** Whether any shard is known to have a leader. */
    boolean canChooseHome() {
        return !homes().isEmpty();
    }

    /** A shard for a new tenant, if {@link #canChooseHome}. */
    int chooseHome() {
        return homes().next();
    }

    /** Brings the next round forward. A large cluster's rounds cost more, so it waits longer. */
    void hurry() {
        if (!hurried && !stopped) {
            hurried = true;
            scheduleRound(Math.min(
                    settings.heartbeatMillis(), HURRY_MILLIS + catalog.nodes().size()));
        }
    }

    HomeChooser homes() {
        if (homes == null || homes.shardCount() != catalog.openShards().size()) {
            homes = new HomeChooser(catalog, reports.observeShards(loop.millis()), settings);
        }
        return homes;
    }

    private void scheduleRound(long delayMillis) {
        timer.cancel();
        timer = loop.schedule(delayMillis, this::round);
    }

    private void round() {
        hurried = false;
        scheduleRound(settings.heartbeatMillis());
        reports.stillListening(loop.millis());
        if (committing || planning) {
            hurry();
        } else if (!caughtUp) {
            await(whenCaughtUp());
        } else {
            List<Change> news = reports.unrecorded(loop.millis());
            accountedFor = news.isEmpty() && reports.hasHeardAll(loop.millis());

            record(news.isEmpty() ? plan() : news);
        }
    }

    /** Gives the changes that need no planner. The planner's own are recorded when it is done. */
    private List<Change> plan() {
        if (catalog.group(ShardEntry.CONTROL_GROUP) == null) {
            return List.of(new Change.ShardCreated(ShardEntry.founding(group.voters())));
        }
        if (catalog.mark() == 0) {
            long derived = catalog.markOfFirstTenant();
            return List.of(new Change.Marked(derived == 0 ? loop.random().nextLong(1, Long.MAX_VALUE) : derived));
        }
        if (catalog.groups().size() == 1 && catalog.activeNodeCount() >= ShardEntry.REPLICAS) {
            // A new cluster has no release to go back to.
            int level = catalog.members()
                    .mapToInt(member -> member.levels().newest())
                    .min()
                    .orElseThrow();
            if (level > catalog.level()) {
                return List.of(new Change.LevelRaised(level));
            }
        }
        long now = loop.millis();
        if (now < nextPlan || reports.awaitsFirstLoads(now)) {
            return List.of();
        }
        Observations heard = reports.observeShards(now);
        Observations outline = heard.with(moves.look(catalog, heard, now));
        long version = catalog.layoutVersion();
        if (!repairs.standsFor(version, outline, now)) {
            planAside(outline, (known, seen) -> Planner.repair(known, seen, settings), urgent -> {
                record(urgent);
                if (urgent.isEmpty()) {
                    repairs.foundNothing(version, outline, now);
                    balanceIfDue(outline);
                }
            });
        } else {
            balanceIfDue(outline);
        }
        return List.of();
    }

    private void balanceIfDue(Observations outline) {
        long now = loop.millis();
        if (now < nextBalance) {
            return;
        }
        long version = catalog.layoutVersion();
        nextBalance = now + settings.balanceMillis();
        handovers.clear();
        boolean measuresEffort = loop.cpuNanos() > 0;
        if (measuresEffort
                && !problems.contains(PLANNER_FAILED)
                && balances.standsFor(version, outline, now)
                && balances.standsForLoads(outline)) {
            return;
        }
        planAside(outline, (known, seen) -> Planner.repairOrBalance(known, seen, settings), plan -> {
            problems = plan.problems();
            reports.balanced(now);
            plan.handovers().forEach(handover -> handovers.put(handover.shard(), handover));
            if (plan.isAtRest()) {
                repairs.foundNothing(version, outline, now);
                balances.foundNothing(version, outline, now);
            }
            record(plan.changes());
        });
    }

    /** This loop serves data too, and a plan takes milliseconds even in a small cluster. News that comes meanwhile voids it. */
    private <T> void planAside(Observations outline, BiFunction<Catalog, Observations, T> planner, Consumer<T> then) {
        CatalogImage image = catalog.image();
        Supplier<Observations> observed = reports.observeLater(loop.millis());
        homes = null;
        planning = true;
        // It works on copies, so its failure harms nothing. Stopping would only pass that on to the next leader.
        CompletableFuture<Optional<T>> planned = loop.aside(() -> {
            try {
                Observations seen = observed.get().with(outline.delays());
                return Optional.of(planner.apply(image.excerpt(tenant -> Planner.needs(tenant, seen)), seen));
            } catch (RuntimeException bug) {
                InternalErrors.report(bug);
                return Optional.empty();
            }
        });
        Futures.onSuccess(planned, plan -> {
            planning = false;
            if (plan.isEmpty()) {
                problems = List.of(PLANNER_FAILED);
                nextPlan = loop.millis() + settings.balanceMillis();
            } else if (isLeading() && reports.unrecorded(loop.millis()).isEmpty()) {
                then.accept(plan.get());
            }
        });
    }

    /** A node's retirement is planned again until it has handed on its audit entries. */
    private void record(List<Change> planned) {
        List<Change> changes = planned.stream()
                .filter(change -> !(change instanceof Change.NodeRetired(String node, boolean _)
                        && reports.holdsAudit(node, loop.millis())))
                .toList();
        if (!changes.isEmpty()) {
            changes.forEach(change -> LOG.info("{}", change));
            await(commit(changes));
        }
    }

    private void await(CompletableFuture<Void> step) {
        committing = true;
        Futures.whenDone(step, (_, failure) -> {
            committing = false;
            // A refused entry would be made again at once.
            if (failure == null) {
                hurry();
            }
        });
    }
}
