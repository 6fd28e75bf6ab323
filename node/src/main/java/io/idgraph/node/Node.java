package io.idgraph.node;

import io.idgraph.backup.archive.Archives;
import io.idgraph.backup.census.CensusTaker;
import io.idgraph.backup.census.ShardCensus;
import io.idgraph.backup.logarchive.LogArchiver;
import io.idgraph.backup.purge.FileRewriter;
import io.idgraph.backup.purge.Purger;
import io.idgraph.backup.purge.ShardPurges;
import io.idgraph.backup.recovery.Freeing;
import io.idgraph.backup.recovery.Recoveries;
import io.idgraph.backup.recovery.RecoveryCalls;
import io.idgraph.backup.recovery.SetAsideTenants;
import io.idgraph.backup.replay.Replayer;
import io.idgraph.backup.restore.Restores;
import io.idgraph.backup.schedule.BackupContext;
import io.idgraph.backup.schedule.Backups;
import io.idgraph.backup.snapshot.SnapshotLoads;
import io.idgraph.backup.snapshot.SnapshotTaker;
import io.idgraph.backup.snapshot.SnapshotUploads;
import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.admission.ReadMeter;
import io.idgraph.cluster.api.AuditService;
import io.idgraph.cluster.api.BackupService;
import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.api.Metering;
import io.idgraph.cluster.audit.Audit;
import io.idgraph.cluster.cold.ColdStore;
import io.idgraph.cluster.comparison.Comparisons;
import io.idgraph.cluster.deletion.HomeEnds;
import io.idgraph.cluster.deletion.TenantFence;
import io.idgraph.cluster.epoch.Delivery;
import io.idgraph.cluster.epoch.Drafting;
import io.idgraph.cluster.epoch.EpochCounts;
import io.idgraph.cluster.epoch.Helpers;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.gateway.Gateway;
import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.cluster.home.Sequencers;
import io.idgraph.cluster.home.SweepPace;
import io.idgraph.cluster.quota.Meters;
import io.idgraph.cluster.read.ChangeSurveys;
import io.idgraph.cluster.read.ExportPins;
import io.idgraph.cluster.read.FloorReads;
import io.idgraph.cluster.read.HistoryReads;
import io.idgraph.cluster.read.HomeReads;
import io.idgraph.cluster.read.Publisher;
import io.idgraph.cluster.shard.Command;
import io.idgraph.cluster.shard.LoadReport;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.ShardContext;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.Siblings;
import io.idgraph.cluster.shard.WorkScheduler;
import io.idgraph.cluster.slice.DraftSources;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.slice.SliceWrites;
import io.idgraph.cluster.write.EventWrites;
import io.idgraph.cluster.write.HomeWrites;
import io.idgraph.cluster.write.request.RecentResults;
import io.idgraph.control.Control;
import io.idgraph.control.api.Administration;
import io.idgraph.control.api.Levels;
import io.idgraph.control.api.NodeHealth;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.ShardLoad;
import io.idgraph.control.catalog.ShardEntry;
import io.idgraph.control.identity.Identity;
import io.idgraph.control.leader.ControlMachine;
import io.idgraph.graph.table.Memory;
import io.idgraph.graph.table.Stash;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Platform;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import io.idgraph.replication.replica.ReplicaHost;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One loop's protocol code, put together and started. It runs until its loop stops. */
public final class Node {
    /** How often to ask for {@link #loopsListed}. */
    public static final long LOOPS_CHECK_MILLIS = 500;

    private final Control control;
    private final ReplicaHost replicas;
    private final Memory memory;
    private final Shards shards;
    private final Capacity capacity;
    private final EpochCounts epochCounts = new EpochCounts();
    private final ExportPins exports;
    private final Backups backups;
    private final Gateway gateway;
    private final Meters meters;
    private final Audit audit;
    private final Sequencers sequencers;

    /** Call it on the loop. The seeds map node IDs to peer addresses; a founder's are the three founders. */
    public Node(Platform platform, NodeInfo self, Map<String, String> seeds, NodeSettings settings) throws IOException {
        this(platform, self, seeds, settings, new Siblings());
    }

    /** The same for one of a node's several loops. */
    public Node(Platform platform, NodeInfo self, Map<String, String> seeds, NodeSettings settings, Siblings siblings)
            throws IOException {
        Loop loop = platform.loop();
        platform.beat().start(settings.beat());
        var calls = new Calls(platform);
        // First, since it refuses a directory of another level before anything is written there.
        control = new Control(platform, calls, self, seeds, settings.control());
        memory = new Memory(
                siblings.pages(),
                task -> Futures.detach(platform.disk().offLoop(() -> {
                    task.run();
                    return true;
                })));
        var scratch = new ScratchFile(platform.disk());
        var scheduler =
                new WorkScheduler(loop, scratch, memory, settings.shards().workPerTurn());

        var context = new ShardContext(
                loop,
                platform.beat(),
                settings.shards(),
                memory,
                scratch,
                scheduler,
                new RecentResults(),
                control.identity());
        shards = new Shards(context, siblings);
        control.identity().onLevelRaised(shards::raiseLevels);
        replicas = new ReplicaHost(
                platform,
                settings.replication(),
                group -> group == ShardEntry.CONTROL_GROUP ? control.newMachine() : shards.create(group));
        if (control.identity().current() >= Levels.SECOND) {
            replicas.setHousekeeping((group, entry) -> group == ShardEntry.CONTROL_GROUP
                    ? ControlMachine.isHousekeeping(entry)
                    : Command.isHousekeeping(entry));
        }

        var groups = new GroupCalls(loop, calls, replicas, control.directory()::nodesOf);
        var archives = new Archives(platform, control.directory().backups());
        control.reportProblems(archives::problems);
        var meter = new ReadMeter(loop);
        var sources = new DraftSources(loop, calls, groups, control.directory()::nodesOf);
        var questions = new SliceQuestions(
                shards, calls, groups, sources, meter, settings.shards().localQuestionBytes());
        capacity = new Capacity(context, shards, calls, groups, replicas, control.directory(), self, siblings);
        var helpers =
                new Helpers(loop, calls, control.directory(), settings.shards().busyEpochBytes());
        var homes = new LeaderContext(
                loop,
                platform.beat(),
                settings.shards(),
                groups,
                questions,
                control.directory(),
                capacity,
                helpers,
                epochCounts);
        new Drafting(homes).serve(calls);
        new Delivery(homes).serve(calls);
        sequencers = new Sequencers(homes);

        var homeWrites = new HomeWrites(control.directory(), shards, sequencers);
        homeWrites.serve(calls);
        new EventWrites(homes, shards, sequencers, homeWrites).serve(calls);
        new SliceWrites(shards, capacity, control.directory().censuses(), loop).serve(calls);
        exports = new ExportPins(loop, calls, groups, questions, meter);
        new HomeReads(homes, shards, sequencers, exports).serve(calls);

        new SnapshotUploads(homes, shards, sequencers, archives, self.id()).serve(calls);
        new SnapshotLoads(homes, shards, archives).serve(calls);

        new FloorReads(shards).serve(calls);
        var cold = new ColdStore(platform, calls, replicas, shards, siblings, settings.shards(), control.directory());
        cold.start();
        control.reportColdCopies(cold::shardsBeingCopied);
        new HistoryReads(shards, meter, cold).serve(calls);
        new ChangeSurveys(loop, shards, meter).serve(calls);
        new Publisher(loop, shards).serve(calls);
        meters = new Meters(loop, calls, groups, control.directory(), shards);
        meters.serve(calls);
        var taker = new SnapshotTaker(homes, archives);
        backups = new Backups(
                new BackupContext(loop, groups, control.directory(), archives, taker, scratch),
                calls,
                replicas,
                shards,
                homes);
        control.reportProblems(backups::problems);
        control.onVouch(backups::vouch);

        new ShardCensus(homes, shards, sequencers).start(calls);
        var census = new CensusTaker(homes, archives);
        census.start();
        control.reportProblems(census::problems);
        new Replayer(homes, shards).serve(calls, this::service);
        var logArchiver = new LogArchiver(homes, shards, archives);
        logArchiver.start(calls);
        control.reportProblems(logArchiver::problems);
        new Recoveries(homes, archives, scratch).serve(calls, shards, replicas);
        var setAside = new SetAsideTenants(homes, shards);
        var purger = new Purger(homes, calls, shards, sequencers);
        purger.start();
        control.reportProblems(purger::problems);
        new ShardPurges(shards, calls, homes).serve();
        new Freeing(homes, shards).start();
        control.fenceTenantsBy(new TenantFence(groups, control.directory(), homes::deadline));
        var comparisons = new Comparisons(loop, calls, shards);
        comparisons.start();
        control.reportProblems(comparisons::problems);
        audit = new Audit(
                platform,
                calls,
                control.directory(),
                control.administration()::cachedCluster,
                self,
                settings.auditBytes(),
                settings.control().rebuildAfterMillis());
        control.reportProblems(audit::problems);
        control.reportAudit(audit::holdsAny, audit::awaitsRefill);
        control.reportMemory(capacity::memory);
        control.reportProblems(capacity::problems);
        control.reportProblems(setAside::problems);

        var restores = new Restores(homes, archives, scratch, this::service, self.id());
        restores.start(calls, replicas);
        var recovery = new RecoveryCalls(groups, control.directory(), restores);
        gateway = new Gateway(loop, platform.beat(), calls, groups, control.directory(), recovery, questions, shards);
        new HomeEnds(homes, shards, gateway.service()::deleteTenant).start(calls);
        new FileRewriter(platform, control.directory(), replicas, shards, scratch, cold)
                .start(calls, gateway::forgetRefusals);

        shards.start(replicas, sequencers::leadershipChanged);
        control.start(replicas, groups, this::reportedLoads);
        replicas.start();
    }

    public IdentityService service() {
        return gateway.service();
    }

    /** See {@link Control#loopsListed}. */
    public int loopsListed() {
        return control.loopsListed();
    }

    public Identity identity() {
        return control.identity();
    }

    public AuditService audit() {
        return audit;
    }

    public Metering metering() {
        return meters;
    }

    public BackupService backups() {
        return backups.service();
    }

    public Administration administration() {
        return control.administration();
    }

    /** Whether clients should be sent here. Any thread. */
    public boolean isReady() {
        return health().isReady();
    }

    /** See {@link Control#startOnlyOnce}. Call it in the task that made the node. */
    public void startOnlyOnce(BooleanSupplier listens, Supplier<@Nullable String> whyCold) {
        control.startOnlyOnce(listens);
        control.holdWhile(whyCold);
    }

    /** Begins an orderly stop: the node is no longer ready, and hands over what it leads. It still serves. */
    public void leave() {
        control.leave();
    }

    /** Whether a stop now would cost an election. */
    public boolean leadsAny() {
        return replicas.groups().stream().anyMatch(Group::isLeader);
    }

    /** Whether a stop now would break an export, which is read from this node or through it. */
    public boolean holdsExports() {
        return exports.isBeingRead() || gateway.servesExports();
    }

    /** Answers the long polls now, and later ones at once. */
    public void endWaits() {
        gateway.endWaits();
    }

    public NodeHealth health() {
        return control.health();
    }

    /** The source is asked on the loop at every heartbeat. */
    public void reportProblems(Supplier<List<Problem>> source) {
        control.reportProblems(source);
    }

    public List<Problem> problems() {
        return control.problems();
    }

    public SweepPace sweeps() {
        return sequencers.sweeps();
    }

    List<ShardLoad> reportedLoads(IntPredicate wanted) {
        return shards.all().stream()
                .filter(shard -> wanted.test(shard.id()))
                .map(sequencers::loadOf)
                .map(meters::noting)
                .toList();
    }

    int sequencerCount() {
        return sequencers.count();
    }

    public long sharedQuestions() {
        return gateway.sharedQuestions();
    }

    public long lookupsWaited() {
        return gateway.lookupsWaited();
    }

    public long windowsBorrowed() {
        return shards.windowsBorrowed();
    }

    public long partsSentTogether() {
        return gateway.partsSentTogether();
    }

    public long partsSentAlone() {
        return gateway.partsSentAlone();
    }

    Shards shards() {
        return shards;
    }

    public Replicas replicas() {
        return replicas;
    }

    /** What tables and stashes have taken from the system, outside the heap. Any thread. */
    public static long tableBytes(Stream<Node> loops) {
        return loops.mapToLong(loop -> loop.memory.pooledBytes()).sum() + Stash.bytesInProcess();
    }

    /** How many repeated links of whole tenants have been settled from the cache. Any thread, roughly. */
    public long hintedRepeats() {
        return memory.repeats().hits();
    }

    /** The same for those that went through the index. */
    public long unhintedRepeats() {
        return memory.repeats().misses();
    }

    /** How many parts of mixed batches have run with an earlier one. Any thread, roughly. */
    public long joinedParts() {
        return shards.joinedParts();
    }

    public EpochCounts epochCounts() {
        return epochCounts;
    }

    /** Of the entries that the present replicas have applied since they were opened. */
    public long appliedBytes() {
        return shards.all().stream().mapToLong(Shard::appliedBytes).sum();
    }

    public long graphBytes() {
        return shards.bytes();
    }

    /** How much of {@link #graphBytesMax} counts as taken when links are admitted. It is for all of the node's loops. */
    public long graphBudgetTaken() {
        return capacity.budgetTaken();
    }

    /** The heap that profiles take just now. */
    long liveProfileBytes() {
        return memory.objects().bytes();
    }

    public long graphBytesMax() {
        return capacity.tableBytesMax();
    }

    public List<ShardLoad> loads() {
        return shards.all().stream().map(LoadReport::inFull).toList();
    }
}
