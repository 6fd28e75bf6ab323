package io.idgraph.cluster.admission;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.ShardContext;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.Siblings;
import io.idgraph.control.api.Footprint;
import io.idgraph.control.api.NodeInfo;
import io.idgraph.control.api.NodeMemory;
import io.idgraph.graph.event.EventWeight;
import io.idgraph.graph.profile.Weighing;
import io.idgraph.platform.Loop;
import io.idgraph.replication.Group;
import io.idgraph.replication.Replicas;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows how much room each tenant has on the shards that this node leads. Every replica has to hold whatever is
 * committed, so a node that runs low sends its {@link MemorySurvey} to the leaders of all its shards, while there is
 * still room for what is on its way.
 *
 * <p>A node that is short of disk says so too. The shard can do without one disk, so it takes two to stop its links.
 */
public final class Capacity {
    private static final long CHECK_MILLIS = 250;
    private static final long REPORT_LASTS_MILLIS = 2_000;
    private static final int DISKS_TO_STOP = 2;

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

    /** By shard, and then by node. */
    private final Int2ObjectMap<Map<String, Report>> reports = new Int2ObjectOpenHashMap<>();

    private final Int2LongMap ceilings = new Int2LongOpenHashMap();
    private MemorySurvey survey = MemorySurvey.AMPLE;
    private MemorySurvey.@Nullable Use surveyed;
    private long leastForLinks = Long.MAX_VALUE;
    private long usedAtSurvey;
    private long heapWritesSurveyed;
    private double heapShare;
    private boolean wasShort;

    private record Report(MemorySurvey survey, boolean shortOfDisk, long until) {}

    /** A fifth of the memory is left for the heap, buffers and writes under way. */
    public Capacity(
            ShardContext context,
            Shards shards,
            Calls calls,
            GroupCalls groups,
            Replicas replicas,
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
        tableBytesMax = node.memoryBytes() / 5 * 4;
        lowBytes = Math.min(3 * EventWeight.REQUEST_MAX, tableBytesMax / 3);
        shards.setLargeAbove(
                MemorySurvey.largeAbove(tableBytesMax, context.settings().heapBytesMax()));
        calls.serve(Method.REPORT_SHORTAGE, (from, in) -> {
            int shard = shards.leader(in.smallVarint()).id();
            var report = new Report(MemorySurvey.read(in), in.bool(), loop.millis() + REPORT_LASTS_MILLIS);
            reports.computeIfAbsent(shard, _ -> new HashMap<>()).put(from, report);
            return CompletableFuture.completedFuture(new ByteWriter());
        });
        calls.serve(Method.ASK_ROOM, (_, in) -> {
            int shard = shards.leader(in.smallVarint()).id();
            int tenant = in.smallVarint();
            List<String> ignored = in.list(ByteReader::string);
            Room room = room(shard, tenant, ignored);
            return CompletableFuture.completedFuture(
                    (room.forLinks() < lowBytes ? room : Room.AMPLE).writeTo(new ByteWriter()));
        });
        loop.every(CHECK_MILLIS, this::check);
        shards.onReplicaClosed(() -> {
            // Its memory comes free all at once, which may end the shortage.
            if (wasShort) {
                loop.execute(this::check);
            }
        });
    }

    /** For a shard that this node leads. There is none unless the result is positive. */
    public long room(int shard, int tenant, boolean forLinks) {
        return room(shard, tenant, List.of()).of(forLinks);
    }

    /** The least room for links that any tenant has there. */
    public long leastRoom(int shard) {
        if (!diskTakesWrites() || !majorityTakesWrites(shard) || isShortOfDisk(shard)) {
            return 0;
        }
        long least = leastForLinks - grownSinceSurvey();
        for (Report report : reports.getOrDefault(shard, Map.of()).values()) {
            least = Math.min(least, report.survey.leastForLinks());
        }
        return least;
    }

    /** A tenant's {@link Room#forCopies}. */
    public long roomForCopies(int shard, int tenant) {
        return room(shard, tenant, List.of()).forCopies();
    }

    public NodeMemory memory() {
        MemorySurvey.Use used = MemorySurvey.measure(shards, context.memory());
        return new NodeMemory(
                new Footprint(used.allBytes(), used.heapBytes()),
                context.settings().heapBytesMax());
    }

    public long tableBytesMax() {
        return tableBytesMax;
    }

    /** Whether the tenant's home should {@link #ask} before it sends more. */
    public boolean isLow(int shard, int tenant) {
        return room(shard, tenant, true) < lowBytes;
    }

    public boolean isShortOfDisk(int shard) {
        Map<String, Report> ofReplicas = reportsOfMembers(shard);
        return ofReplicas != null
                && ofReplicas.values().stream().filter(Report::shortOfDisk).count() >= DISKS_TO_STOP;
    }

    /** How much of the heap that large profiles may take is taken, from 0 to about 1. */
    public double heapShare() {
        return heapShare;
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

    public static ServiceException outOfRoom() {
        return new ServiceException(
                Failure.OVERLOADED,
                "a shard of this tenant is out of memory or disk; add nodes, or raise --memory and -Xmx if it has profiles of over 1,024 members, or a node has tens of thousands of tenants");
    }

    private Room room(int shard, int tenant, List<String> ignoredNodes) {
        if (!diskTakesWrites() || !majorityTakesWrites(shard)) {
            return Room.NONE;
        }
        Room room =
                ignoredNodes.contains(self) ? Room.AMPLE : survey.roomOf(tenant).less(grownSinceSurvey());
        Map<String, Report> ofReplicas = reportsOfMembers(shard);
        if (ofReplicas != null) {
            for (var report : ofReplicas.entrySet()) {
                if (!ignoredNodes.contains(report.getKey())) {
                    room = room.least(report.getValue().survey.roomOf(tenant));
                }
            }
        }
        return isShortOfDisk(shard) ? new Room(0, 0, room.forRetractions()) : room;
    }

    private long grownSinceSurvey() {
        return Math.max(0, context.memory().usedBytes() - usedAtSurvey);
    }

    /** A node that has left the shard will hold no more of it, and stops reporting without a last word. */
    private @Nullable Map<String, Report> reportsOfMembers(int shard) {
        Map<String, Report> ofReplicas = reports.get(shard);
        Group group = ofReplicas == null ? null : replicas.group(shard);
        if (ofReplicas != null && group != null) {
            ofReplicas.keySet().retainAll(group.members());
        }
        return ofReplicas;
    }

    private boolean majorityTakesWrites(int shard) {
        Group group = replicas.group(shard);
        return group == null || group.hasRoom();
    }

    private boolean diskTakesWrites() {
        return replicas.canWrite();
    }

    /** Asks a shard's leader. The answer is {@link Room#AMPLE} unless the room is low. */
    CompletableFuture<Room> ask(int shard, int tenant) {
        return ask(shard, tenant, List.of(), loop.millis() + CHECK_MILLIS);
    }

    /** The same, but the memory of these nodes does not count. */
    public CompletableFuture<Room> ask(int shard, int tenant, List<String> ignoredNodes, long deadline) {
        var request = new ByteWriter().varint(shard).varint(tenant).strings(ignoredNodes);
        return groups.toLeader(shard, Method.ASK_ROOM, request, deadline).thenApply(Room::read);
    }

    private void check() {
        reports.values().forEach(ofReplicas -> ofReplicas.values().removeIf(report -> report.until <= loop.millis()));
        reports.values().removeIf(Map::isEmpty);

        if (!usedOnNode().equals(surveyed) || context.memory().heapWrites() != heapWritesSurveyed) {
            takeSurvey(scales::add);
        }
        reportShortage();
    }

    private MemorySurvey.Use usedOnNode() {
        Footprint all = siblings.hold(self, memory().used());
        return new MemorySurvey.Use(all.bytes(), all.heapBytes());
    }

    /** A giant that has changed meanwhile waits for the next check. */
    private void giantsWeighed() {
        takeSurvey(_ -> surveyed = null);
        reportShortage();
    }

    private void takeSurvey(Consumer<Weighing> outdated) {
        long heapBytesMax = context.settings().heapBytesMax();
        MemorySurvey.Use used = usedOnNode();
        surveyed = used;
        heapWritesSurveyed = context.memory().heapWrites();
        survey = MemorySurvey.take(
                MemorySurvey.measureLargeTenants(shards, outdated), used, tableBytesMax, heapBytesMax, ceilings);
        leastForLinks = survey.leastForLinks();
        usedAtSurvey = context.memory().usedBytes();
        heapShare = (double) used.heapBytes() / heapBytesMax;
    }

    private void reportShortage() {
        boolean shortOfDisk = replicas.isShortOfSpace();
        boolean isShort = leastForLinks < lowBytes || shortOfDisk;
        // One report more ends a shortage at once.
        if (isShort || wasShort) {
            wasShort = isShort;
            for (int shard : shards.all().stream().map(Shard::id).toList()) {
                ByteWriter report =
                        survey.writeTo(new ByteWriter().varint(shard)).bool(shortOfDisk);
                // A report that is lost is made good by the next.
                Futures.detach(groups.toLeader(shard, Method.REPORT_SHORTAGE, report, loop.millis() + CHECK_MILLIS));
            }
        }
    }
}
