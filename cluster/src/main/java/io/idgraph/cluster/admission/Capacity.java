package io.idgraph.cluster.admission;

import io.idgraph.cluster.admission.PeerRooms.Shortage;
import io.idgraph.cluster.flow.Debt;
import io.idgraph.cluster.shard.ShardContext;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.Siblings;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.Directory;
import io.idgraph.control.api.Footprint;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.NodeMemory;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventWeight;
import io.idgraph.graph.profile.Weighing;
import io.idgraph.graph.table.ObjectCache;
import io.idgraph.platform.Loop;
import io.idgraph.platform.Problem;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows how much room each tenant has on the shards that this node leads. Every replica has to hold whatever is
 * committed, so this is the least that its own {@link MemorySurvey} and its {@link PeerRooms} allow.
 *
 * <p>A node that is short of disk says so too. The shard can do without one disk, so it takes two to stop its links.
 */
public final class Capacity {
    private static final long CHECK_MILLIS = 250;
    private static final int CHECK_EARLY_ONE_IN = 32;
    private static final int CHECK_EARLIEST_ONE_IN = 256;

    /** About the most by which a link's block reserve exceeds its own bytes. */
    private static final int RESERVE_PER_EVENT_BYTE = 8;

    /** So that a lower limit for live profiles stops the loop for no more than some milliseconds. */
    private static final long PACKED_PER_CHECK_BYTES = 8 << 20;

    private static final int FOR_EPOCHS_ONE_IN = 4;

    private static final int DISKS_TO_STOP = 2;
    private static final Problem MEMORY_FULL = new Problem(
            "memory_full",
            "its memory or heap is full, so links get 429, beginning with its largest tenant's. Add nodes until this ends, or raise"
                    + " --memory and -Xmx. Raise those for profiles of over 1,024 members, or tens of thousands of tenants on a node");

    private final String self;
    private final Loop loop;
    private final ShardContext context;
    private final Shards shards;
    private final GroupCalls groups;
    private final Replicas replicas;
    private final Siblings siblings;
    private final GiantScales scales;
    private final long tableBytesMax;

    /** Below this much room others are told of it. */
    private final long lowBytes;

    private final PeerRooms peers;
    private final BlockHolds holds;
    private final EpochCredit epochCredit;

    private final UnweighedLinks unweighed = new UnweighedLinks();
    private final Int2LongMap ceilings = new Int2LongOpenHashMap();
    private Int2ObjectMap<MemorySurvey.Use> largeTenants = Int2ObjectMaps.emptyMap();
    private MemorySurvey survey = MemorySurvey.AMPLE;
    private MemorySurvey.@Nullable Use surveyed;
    private long leastForLinks = Long.MAX_VALUE;
    private long usedAtSurvey;
    private long bytesSinceCheck;
    private long heapWritesSurveyed;

    public Capacity(
            ShardContext context,
            Shards shards,
            Calls calls,
            GroupCalls groups,
            Replicas replicas,
            Directory directory,
            NodeInfo node,
            Siblings siblings) {
        this.siblings = siblings;
        self = node.id();
        this.loop = context.loop();
        this.context = context;
        this.shards = shards;
        this.groups = groups;
        this.replicas = replicas;
        scales = new GiantScales(loop, this::giantsWeighed);
        tableBytesMax = tableBytesMax(node.memoryBytes());
        lowBytes = Math.min(3 * EventWeight.REQUEST_MAX, tableBytesMax / 3);
        shards.setLargeAbove(
                MemorySurvey.largeAbove(tableBytesMax, context.settings().heapBytesMax()));
        peers = new PeerRooms(loop, shards, calls, directory, siblings, lowBytes);
        holds = new BlockHolds(loop, calls, siblings, () -> survey.ofSmall().forBlocks() - grownSinceSurvey());
        epochCredit = new EpochCredit(
                loop,
                () -> context.settings().heapBytesMax() / FOR_EPOCHS_ONE_IN / siblings.loops(),
                shards::epochBytes);
        calls.serve(Method.ASK_ROOM, (_, in) -> {
            int shard = shards.leader(in.smallVarint()).id();
            int tenant = in.smallVarint();
            List<String> ignored = in.list(ByteReader::string);
            Headroom room = room(shard, tenant, ignored);
            var answer = new ShardRoom(room.forLinks() < lowBytes ? room : Headroom.AMPLE, debtOf(shard));
            return CompletableFuture.completedFuture(answer.writeTo(directory.level(), new ByteWriter()));
        });
        loop.every(CHECK_MILLIS, this::check);
        shards.onReplicaClosed(() -> {
            // Its memory comes free all at once, which may end the shortage.
            if (peers.hasReportedShortage()) {
                loop.execute(this::check);
            }
        });
    }

    /** For a shard that this node leads. There is none unless the result is positive. */
    public long room(int shard, int tenant, boolean forLinks) {
        return room(shard, tenant, List.of()).of(forLinks);
    }

    /** What the tenant's links must leave free for a block of the hub that this batch, and those just before it, may be making. */
    public long unweighedWith(int tenant, HomeReplica home, EventBatch batch) {
        long own = BlockReserve.ofLinks(home, batch);
        return own == 0 ? 0 : own + unweighed.of(tenant);
    }

    public void noteAdmitted(int tenant, HomeReplica home, Write write) {
        long own = BlockReserve.ofLinks(home, write.batch());
        if (own > 0) {
            unweighed.add(tenant, own, write.result());
        }
        countTowardsCheck(write.batch().byteSize());
    }

    /** The least room for links that any tenant has there. */
    public long leastRoom(int shard) {
        if (!diskTakesWrites() || !majorityTakesWrites(shard) || isShortOfDisk(shard)) {
            return 0;
        }
        long least = leastForLinks - grownSinceSurvey();
        for (Shortage shortage : shortagesOf(shard)) {
            least = Math.min(least, shortage.survey().leastForLinks());
        }
        return least;
    }

    /** A tenant's {@link Headroom#forCopies}. */
    public long roomForCopies(int shard, int tenant) {
        return room(shard, tenant, List.of()).forCopies();
    }

    /** A tenant's {@link Headroom#forBlocks}. */
    public long roomForBlocks(int shard, int tenant) {
        return Math.min(room(shard, tenant, List.of()).forBlocks(), peers.leastForBlocks(membersOf(shard)));
    }

    public EpochCredit epochCredit() {
        return epochCredit;
    }

    BlockHolds holds() {
        return holds;
    }

    public NodeMemory memory() {
        MemorySurvey.Use used = MemorySurvey.measure(shards, context.memory());
        return new NodeMemory(
                new Footprint(used.allBytes(), used.heapBytes()),
                context.settings().heapBytesMax());
    }

    public List<Problem> problems() {
        return leastForLinks <= 0 ? List.of(MEMORY_FULL) : List.of();
    }

    /** A fifth of the memory is left for the heap, buffers and writes under way. */
    static long tableBytesMax(long memoryBytes) {
        return memoryBytes / 5 * 4;
    }

    public long tableBytesMax() {
        return tableBytesMax;
    }

    /** How much of {@link #tableBytesMax} the node's loops have taken, with what the worst block here would add. */
    public long budgetTaken() {
        BlockReserve worst = largeTenants.values().stream()
                .map(MemorySurvey.Use::blockReserve)
                .max(Comparator.comparingLong(BlockReserve::bytes))
                .orElse(BlockReserve.NONE);
        return usedOnNode()
                .plus(new MemorySurvey.Use(0, 0, worst))
                .ofBudget(tableBytesMax, context.settings().heapBytesMax());
    }

    /** Whether the tenant's home should {@link #ask} before it sends more. */
    public boolean isLow(int shard, int tenant) {
        return room(shard, tenant, true) < lowBytes || debtOf(shard).isFelt();
    }

    public boolean isShortOfDisk(int shard) {
        List<Shortage> shortages = shortagesOf(shard);
        return shortages.size() >= DISKS_TO_STOP
                && shortages.stream().filter(Shortage::ofDisk).count() >= DISKS_TO_STOP;
    }

    /** How much of the heap that large profiles may take just now is taken, from 0 to about 1. */
    public double heapShare() {
        ObjectCache profiles = context.memory().objects();
        return profiles.limit() == 0 ? 1 : (double) profiles.bytes() / profiles.limit();
    }

    /** A leader that cannot write sends the caller to a replica that can, or else refuses. */
    public void requireDiskFor(int shard) {
        if (!majorityTakesWrites(shard)) {
            throw outOfRoom();
        }
        if (!diskTakesWrites()) {
            throw isShortOfDisk(shard) ? outOfRoom() : ServiceException.tryOtherNode();
        }
    }

    /**
     * A hub's {@link BlockReserve} grows faster than the bytes of its links, so a burst cannot wait for the next check.
     * The less room is left, the sooner that comes.
     */
    public void countTowardsCheck(long eventBytes) {
        bytesSinceCheck += eventBytes;
        if (bytesSinceCheck
                > Math.clamp(
                        leastForLinks / RESERVE_PER_EVENT_BYTE,
                        tableBytesMax / CHECK_EARLIEST_ONE_IN,
                        tableBytesMax / CHECK_EARLY_ONE_IN)) {
            bytesSinceCheck = 0;
            loop.execute(this::check);
        }
    }

    /** For a shard that this node leads. */
    public Debt debtOf(int shard) {
        Group group = replicas.group(shard);
        return group == null ? Debt.NONE : new Debt(group.paceDebtMillis());
    }

    /** The clients know a full tenant by the words "out of memory or disk", or "no room for". */
    public static ServiceException outOfRoom() {
        return new ServiceException(
                Failure.OVERLOADED,
                "a shard of this tenant is out of memory or disk, or its disks fail; idgraph status names the nodes and the remedy");
    }

    private Headroom room(int shard, int tenant, List<String> ignoredNodes) {
        if (!diskTakesWrites() || !majorityTakesWrites(shard)) {
            return Headroom.NONE;
        }
        Headroom room = ignoredNodes.contains(self)
                ? Headroom.AMPLE
                : survey.roomOf(tenant).less(grownSinceSurvey());
        for (Shortage shortage : shortagesOf(shard)) {
            if (!ignoredNodes.contains(shortage.node())) {
                room = room.least(shortage.survey().roomOf(tenant));
            }
        }
        return isShortOfDisk(shard) ? new Headroom(0, 0, room.forRetractions(), room.forBlocks()) : room;
    }

    private long grownSinceSurvey() {
        return Math.max(0, context.memory().usedBytes() - usedAtSurvey);
    }

    private List<Shortage> shortagesOf(int shard) {
        return peers.hasShortages() ? peers.shortagesOf(membersOf(shard)) : List.of();
    }

    List<String> membersOf(int shard) {
        Group group = replicas.group(shard);
        return group == null ? List.of() : group.members();
    }

    private boolean majorityTakesWrites(int shard) {
        Group group = replicas.group(shard);
        return group == null || group.hasRoom();
    }

    private boolean diskTakesWrites() {
        return replicas.canWrite();
    }

    /** Asks a shard's leader. The answer is {@link Headroom#AMPLE} unless the room is low. */
    CompletableFuture<ShardRoom> ask(int shard, int tenant) {
        return askLeader(shard, tenant, List.of(), loop.millis() + CHECK_MILLIS);
    }

    /** The same, but the memory of these nodes does not count. */
    public CompletableFuture<Headroom> ask(int shard, int tenant, List<String> ignoredNodes, long deadline) {
        return askLeader(shard, tenant, ignoredNodes, deadline).thenApply(ShardRoom::room);
    }

    private CompletableFuture<ShardRoom> askLeader(int shard, int tenant, List<String> ignoredNodes, long deadline) {
        var request = new ByteWriter().varint(shard).varint(tenant).strings(ignoredNodes);
        return groups.toLeader(shard, Method.ASK_ROOM, request, deadline).thenApply(ShardRoom::read);
    }

    private void check() {
        bytesSinceCheck = 0;
        peers.update(largeTenants);
        limitLiveProfiles();
        if (!usedOnNode().equals(surveyed) || context.memory().heapWrites() != heapWritesSurveyed) {
            takeSurvey(scales::add);
        }
        unweighed.weighingBegins();
        if (scales.isIdle()) {
            unweighed.weighingEnds();
        }
        report();
    }

    /** Giants get their share of the heap even if a log has brought more of them than it holds. */
    private void limitLiveProfiles() {
        long heapBytesMax = context.settings().heapBytesMax();
        MemorySurvey.Use used = usedOnNode();
        double fitting = Math.min(1, (double) heapBytesMax / Math.max(1, used.heapBytes()));
        long forGiants = (long) (fitting * context.memory().heapBytes());
        long wanted = forGiants + used.spareHeap(tableBytesMax, heapBytesMax) / siblings.loops();
        ObjectCache profiles = context.memory().objects();
        profiles.setLimit(Math.max(wanted, Math.min(profiles.limit(), profiles.bytes()) - PACKED_PER_CHECK_BYTES));
    }

    private MemorySurvey.Use usedOnNode() {
        Footprint all = siblings.hold(self, memory().used());
        return new MemorySurvey.Use(all.bytes(), all.heapBytes());
    }

    /** A giant that has changed meanwhile waits for the next check. */
    private void giantsWeighed() {
        takeSurvey(_ -> surveyed = null);
        unweighed.weighingEnds();
        report();
    }

    private void takeSurvey(Consumer<Weighing> outdated) {
        long heapBytesMax = context.settings().heapBytesMax();
        MemorySurvey.Use used = usedOnNode();
        surveyed = used;
        heapWritesSurveyed = context.memory().heapWrites();
        largeTenants = MemorySurvey.measureLargeTenants(shards, outdated);
        survey = MemorySurvey.take(largeTenants, used, tableBytesMax, heapBytesMax, ceilings);
        leastForLinks = survey.leastForLinks();
        usedAtSurvey = context.memory().usedBytes();
    }

    private void report() {
        peers.report(survey, replicas.isShortOfSpace());
    }
}
