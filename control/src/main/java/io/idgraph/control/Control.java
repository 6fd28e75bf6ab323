package io.idgraph.control;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.ControlSettings;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.NodeMemory;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.catalog.Catalog;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.catalog.Update;
import io.idgraph.control.identity.Identity;
import io.idgraph.control.identity.IdentityScreen;
import io.idgraph.control.identity.RestoreMark;
import io.idgraph.control.leader.ControlMachine;
import io.idgraph.control.leader.Coordinator;
import io.idgraph.control.leader.FreedNames;
import io.idgraph.control.leader.LeaderRequests;
import io.idgraph.control.message.ControlRequest;
import io.idgraph.control.node.Absences;
import io.idgraph.control.node.CatalogCopy;
import io.idgraph.control.node.CatalogFile;
import io.idgraph.control.node.CatalogGuide;
import io.idgraph.control.node.ClockSteps;
import io.idgraph.control.node.ClusterClock;
import io.idgraph.control.node.ControlLink;
import io.idgraph.control.node.ForkWatch;
import io.idgraph.control.node.Heartbeats;
import io.idgraph.control.node.KeyLease;
import io.idgraph.control.node.LeaderlessWatch;
import io.idgraph.control.node.LoadMeter;
import io.idgraph.control.node.LocalAdministration;
import io.idgraph.control.node.LocalDirectory;
import io.idgraph.control.node.LocalReplicas;
import io.idgraph.control.node.LostShardWatch;
import io.idgraph.control.node.PeerNews;
import io.idgraph.control.node.PeerWatch;
import io.idgraph.control.node.Problems;
import io.idgraph.control.node.Readiness;
import io.idgraph.control.node.RestoreBarrier;
import io.idgraph.control.node.RetiredCallers;
import io.idgraph.control.node.StallSurvey;
import io.idgraph.platform.Disk;
import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.platform.PeerScreen;
import io.idgraph.platform.Platform;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.StateMachine;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in membership, placement, tenant names and keys.
 *
 * <p>The facts live in a {@code catalog}, kept by the control group. Every {@code node} has a copy, and sends one
 * heartbeat to the group's {@code leader}, which runs {@code placement} on what it hears.
 */
public final class Control {
    private final Loop loop;
    private final NodeInfo self;
    private final List<String> seeds;
    private final ControlSettings settings;
    private final CatalogCopy copy;
    private final ControlLink link;
    private final PeerNews news;
    private final LocalDirectory directory;
    private final Problems problems = new Problems();
    private final LoadMeter meter;
    private final Heartbeats heartbeats;
    private final ClusterClock clock;
    private final ClockSteps clockSteps;
    private final KeyLease lease;
    private final PeerWatch peers;
    private final Identity identity;
    private final IdentityScreen screen;
    private final RestoreBarrier gathering;
    private final RetiredCallers retiredCallers;
    private final Readiness readiness;
    private final Administration administration;
    private @Nullable Replicas replicas;
    private @Nullable Coordinator coordinator;
    private @Nullable LeaderRequests leaderRequests;
    private Consumer<List<String>> onVouch = _ -> {};
    private FreedNames.Fence fence = (_, _) -> CompletableFuture.completedFuture(null);

    /**
     * Reads the saved directory, and tells the network every address known so far.
     *
     * @param seeds node IDs and their addresses: for a founder the three founders, for others any nodes of the cluster
     */
    public Control(Platform platform, Calls calls, NodeInfo self, Map<String, String> seeds, ControlSettings settings) {
        loop = platform.loop();
        this.self = self;
        this.seeds = seeds.keySet().stream().sorted().toList();
        this.settings = settings;
        copy = new CatalogCopy(platform);
        try {
            identity = new Identity(platform, self.id(), self.levels(), this.seeds, upgradeMark(copy.catalog()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        screen = new IdentityScreen(identity, copy::catalog);
        platform.network().consult(screen);
        // At once, so that nothing of the new level is sent to them.
        identity.onLevelRaised(() -> screen.outdatedPeers().forEach(platform.network()::disconnect));
        copy.reportLevelTo(identity::reach);
        gathering = new RestoreBarrier(platform, self, this.seeds, identity, copy);
        // After the saved addresses, so that an operator can correct those.
        new TreeMap<>(seeds).forEach(platform.network()::learn);
        if (!LoopIds.isFirst(self.id())) {
            platform.network().learn(LoopIds.nodeOf(self.id()), self.address());
        }
        link = new ControlLink(loop, calls, copy, this.seeds);
        var forks = new ForkWatch(loop, copy, link, () -> coordinator != null && coordinator.isLeading());
        screen.reportForksTo(forks::met);
        problems.addSource(forks::problems);
        meter = new LoadMeter(loop);
        clock = new ClusterClock(loop, self.zone());
        clockSteps = new ClockSteps(loop, platform.disk(), self.id(), clock, copy, link);
        news = new PeerNews(loop, copy, link);
        directory = new LocalDirectory(
                loop, clock, meter, copy, link, news, identity, () -> coordinator != null && coordinator.isLeading());
        heartbeats = new Heartbeats(loop, settings, copy, link, news, problems, meter);
        lease = new KeyLease(loop, identity, copy, link, news);
        var absences = new Absences(loop, copy, link);
        administration = new LocalAdministration(
                loop, copy, link, directory, heartbeats, absences, lease, gathering, clockSteps);

        peers = new PeerWatch(platform, calls, copy, link, news, clock, absences);
        retiredCallers = new RetiredCallers(copy, heartbeats);
        calls.consult(retiredCallers);
        readiness = new Readiness(loop, heartbeats, peers, clock, clockSteps, lease);
        problems.addSource(identity::problems);
        problems.addSource(gathering::problems);
        problems.addSource(copy::problems);
        problems.addSource(clock::problems);
        problems.addSource(() -> coordinator == null ? List.of() : coordinator.problems());
        problems.addSource(readiness::problems);
        calls.serve(Method.CONTROL, this::answer);
        calls.serve(Method.CONTROL_CHANGE, this::answer);
    }

    /** Prepares an empty disk for one of a new cluster's three founders. Fails on a disk that has been used. */
    public static CompletableFuture<Void> format(Disk disk) {
        return ReplicaHost.format(disk).thenCompose(_ -> Identity.format(disk));
    }

    /**
     * Declares that a stopped node's disk has gone back, which nothing on it may show.
     *
     * @param mark if the whole cluster goes back with it. Without one the node catches up with its cluster
     * @param loops how many the node ran when this disk was current
     */
    public static CompletableFuture<Void> markRestored(Disk disk, @Nullable RestoreMark mark, int loops) {
        try {
            Identity.requireSupportedLevel(disk);
        } catch (IOException e) {
            return CompletableFuture.failedFuture(e);
        }
        return ReplicaHost.markRestored(disk)
                .thenCompose(_ -> Identity.mark(disk, mark, loops, upgradeMark(CatalogFile.catalogOn(disk))));
    }

    /** An empty state machine for the control group. */
    public StateMachine newMachine() {
        return new ControlMachine(loop, settings, identity, copy::catalog, identity::plan, this::lead);
    }

    private void lead(Coordinator elected) {
        coordinator = elected;
        leaderRequests = new LeaderRequests(loop, elected, new FreedNames(loop, elected, fence));
    }

    /** To be called before the start. Without one, the shards are taken to hold nothing. */
    public void fenceTenantsBy(FreedNames.Fence ofShards) {
        fence = ofShards;
    }

    /** The listener gets all the nodes of each word that the operator gives for this one. */
    public void onVouch(Consumer<List<String>> listener) {
        onVouch = listener;
    }

    public void start(Replicas replicas, GroupCalls groupCalls, ShardLoad.Source loads) {
        this.replicas = replicas;
        link.start(groupCalls);
        replicas.consult(new CatalogGuide(loop, identity, copy, link, news, heartbeats, clock));
        gathering.start(replicas, news::start);
        // No peer answers a sealed node, so its advice would be to empty their disks.
        Consumer<Supplier<List<Problem>>> reportStalls =
                stalls -> reportProblems(() -> identity.isSealed() ? List.of() : stalls.get());
        reportStalls.accept(() -> StallSurvey.problems(replicas, copy.catalog(), heartbeats::isKnownToBeLed));
        var lostShards = new LostShardWatch(link, copy, replicas, heartbeats);
        lostShards.start(loop);
        reportStalls.accept(lostShards::problems);
        reportStalls.accept(new LeaderlessWatch(loop, copy, replicas, heartbeats)::problems);
        var local = new LocalReplicas(self, seeds, copy, replicas, loads);
        heartbeats.start(local, readiness::isSteady);
        groupCalls.giveUpWhile(peers::isCutOff);
        peers.start(groupCalls::abandonAll, () -> {
            identity.learnUpgradeMark(copy.catalog().mark());
            retiredCallers.tick();
            clockSteps.tick();
        });
        lease.start();
        readiness.start(local, identity::current);
    }

    /** The source is asked on the loop at every heartbeat, so it must be cheap. */
    public void reportProblems(Supplier<List<Problem>> source) {
        problems.addSource(source);
    }

    /** The source is asked on the loop every few seconds. Without one, the node is taken to hold nothing. */
    public void reportMemory(Supplier<NodeMemory> source) {
        meter.measureMemoryBy(source);
    }

    /** A node that holds audit entries is not retired unless it is down. One on a new disk is not up while it awaits them. */
    public void reportAudit(BooleanSupplier holdsAny, BooleanSupplier awaitsRefill) {
        heartbeats.reportAudit(holdsAny, awaitsRefill);
    }

    /** The shards whose cold history is arriving at this loop. Their moves are given the time for it. */
    public void reportColdCopies(Supplier<List<Integer>> shards) {
        heartbeats.reportColdCopies(shards);
    }

    /** This node's own. */
    public List<Problem> problems() {
        return problems.all();
    }

    PeerScreen screen() {
        return screen;
    }

    /** How many loops the node has to run, since groups may count on them. An empty or old disk may know of fewer. */
    public int loopsListed() {
        String node = LoopIds.nodeOf(self.id());
        Catalog catalog = copy.catalog();
        return 1
                + IntStream.range(0, LoopIds.LOOPS_MAX)
                        .mapToObj(index -> LoopIds.of(node, index))
                        .filter(loop -> catalog.node(loop) != null && !catalog.isRetired(loop))
                        .mapToInt(LoopIds::indexOf)
                        .max()
                        .orElse(0);
    }

    public Identity identity() {
        return identity;
    }

    public Directory directory() {
        return directory;
    }

    public Administration administration() {
        return administration;
    }

    /** Keeps the node from being listed as up, and so from getting clients, until it takes their connections. */
    public void startOnlyOnce(BooleanSupplier listens) {
        readiness.startOnlyOnce(listens);
    }

    /** The same for as long as the source gives a reason. */
    public void holdWhile(Supplier<@Nullable String> reason) {
        readiness.holdWhile(reason);
    }

    /** Sends clients and leaderships elsewhere, for the rest of this process's life. */
    public void leave() {
        readiness.leave();
        Objects.requireNonNull(replicas).retire();
    }

    public NodeHealth health() {
        return readiness;
    }

    /** Directories of release 0.2.0 and earlier have no cluster ID. */
    private static OptionalLong upgradeMark(Catalog saved) {
        return saved.storedFormat() > 1 ? OptionalLong.empty() : OptionalLong.of(saved.markOfFirstTenant());
    }

    private CompletableFuture<ByteWriter> answer(String from, ByteReader in) {
        ControlRequest ask = in.constant(ControlRequest.values());
        long knownVersion = in.varint();
        if (ask == ControlRequest.CLOCK || ask == ControlRequest.FETCH || ask == ControlRequest.CONFIRM) {
            news.heardOf(from, knownVersion);
        }
        return switch (ask) {
            case CLOCK ->
                CompletableFuture.completedFuture(
                        clock.reading(new ByteWriter().varint(copy.catalog().version())));
            case FETCH -> CompletableFuture.completedFuture(Update.write(copy.catalog(), knownVersion));
            case CONFIRM -> CompletableFuture.completedFuture(lease.answer(knownVersion));
            case PIECE -> CompletableFuture.completedFuture(link.piece(copy.catalog(), knownVersion, in));
            case LEADERS_PIECE ->
                CompletableFuture.completedFuture(link.piece(requireLeading().catalog(), knownVersion, in));
            case CATCH_UP ->
                link.catchUpWith(from, knownVersion).thenApply(_ -> Update.write(copy.catalog(), knownVersion));
            case DROP_KEY ->
                link.dropKey(from, knownVersion, KeyHash.read(in))
                        .thenApply(_ -> Update.write(copy.catalog(), knownVersion));
            case SUPPORTS_LEVEL ->
                self.levels().contains(in.smallVarint())
                        ? CompletableFuture.completedFuture(Update.write(copy.catalog(), knownVersion))
                        : ServiceException.failed(Failure.CONFLICT, "this release cannot run at that level");
            case PROBLEMS ->
                CompletableFuture.completedFuture(
                        Update.write(copy.catalog(), knownVersion).list(problems.reported(), Problem::writeTo));
            case STALLS, ACCEPT_LOSS, VOUCH -> {
                ByteWriter out = Update.write(copy.catalog(), knownVersion);
                StallSurvey.answer(
                        ask, in, Objects.requireNonNull(replicas), copy.catalog(), onVouch, loop.millis(), out);
                yield CompletableFuture.completedFuture(out);
            }
            default -> requireLeading().answer(ask, knownVersion, in);
        };
    }

    private LeaderRequests requireLeading() {
        GroupCalls.requireLeader(replicas == null ? null : replicas.group(ShardEntry.CONTROL_GROUP));
        if (coordinator == null || !coordinator.isLeading()) {
            throw ServiceException.tryOtherNode();
        }
        return Objects.requireNonNull(leaderRequests);
    }
}
