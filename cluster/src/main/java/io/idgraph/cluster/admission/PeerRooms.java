package io.idgraph.cluster.admission;

import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.Siblings;
import io.idgraph.cluster.shard.Siblings.Missed;
import io.idgraph.control.api.Directory;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Exchanges {@link MemorySurvey}s with the nodes that share a shard with this one, so that whichever comes to lead has
 * them. A node that is away or behind will have to hold all that it has missed, so that counts against its last survey.
 */
final class PeerRooms {
    private static final long AMPLE_REPORT_MILLIS = 2_000;
    private static final long SILENT_AFTER_MILLIS = 3_000;

    private final Loop loop;
    private final Shards shards;
    private final Calls calls;
    private final Directory directory;
    private final Siblings siblings;
    private final long lowBytes;
    private final Map<String, Report> reports = new HashMap<>();
    private final Map<String, Long> roomsForBlocks = new HashMap<>();
    private final Map<String, Shortage> shortages = new HashMap<>();
    private Int2ObjectMap<MemorySurvey.Use> largeTenants = Int2ObjectMaps.emptyMap();
    private Set<String> told = Set.of();
    private long nextReportAt;
    private boolean wasShort;

    /** @param counted by shard, how many of the bytes that it has here the survey includes */
    private record Report(MemorySurvey survey, boolean shortOfDisk, int shardsOnNode, Int2LongMap counted, long at) {}

    record Shortage(String node, MemorySurvey survey, boolean ofDisk) {}

    PeerRooms(Loop loop, Shards shards, Calls calls, Directory directory, Siblings siblings, long lowBytes) {
        this.directory = directory;
        this.siblings = siblings;
        this.loop = loop;
        this.shards = shards;
        this.calls = calls;
        this.lowBytes = lowBytes;
        calls.serve(Method.REPORT_SHORTAGE, (from, in) -> {
            Report report = read(in);
            reports.put(from, report);
            judge(from, report);
            return CompletableFuture.completedFuture(new ByteWriter());
        });
    }

    boolean hasShortages() {
        return !shortages.isEmpty();
    }

    List<Shortage> shortagesOf(List<String> nodes) {
        return nodes.stream()
                .distinct()
                .map(shortages::get)
                .filter(Objects::nonNull)
                .toList();
    }

    boolean hasReportedShortage() {
        return wasShort;
    }

    /** Takes note of what the shards have gained or lost since the reports. */
    void update(Int2ObjectMap<MemorySurvey.Use> largeHere) {
        largeTenants = largeHere;
        shards.all().forEach(shard -> shard.group().voters().forEach(this::presumeIfUnheard));
        reports.forEach(this::judge);
    }

    /** A node that has been away since before this one started must hold at least the shards that the two share. */
    private void presumeIfUnheard(String node) {
        long memoryBytes =
                reports.containsKey(node) || node.equals(calls.localNode()) ? 0 : directory.memoryBytesOf(node);
        if (memoryBytes > 0) {
            MemorySurvey empty = MemorySurvey.ofEmptyNode(Capacity.tableBytesMax(memoryBytes));
            reports.put(node, new Report(empty, false, 0, new Int2LongOpenHashMap(), loop.millis()));
        }
    }

    void report(MemorySurvey survey, boolean shortOfDisk) {
        int shardsOnNode = siblings.holdReplicas(calls.localNode(), shards.all().size());
        boolean isShort = survey.leastForLinks() < lowBytes || shortOfDisk;
        Set<String> peers = new TreeSet<>();
        shards.all().forEach(shard -> peers.addAll(shard.group().members()));
        peers.remove(calls.localNode());
        // One report more ends a shortage at once.
        if (!isShort && !wasShort && loop.millis() < nextReportAt && told.containsAll(peers)) {
            return;
        }
        wasShort = isShort;
        told = peers;
        nextReportAt = loop.millis() + AMPLE_REPORT_MILLIS;
        for (String peer : peers) {
            ByteWriter out = survey.writeTo(new ByteWriter())
                    .bool(shortOfDisk)
                    .varint(shardsOnNode)
                    .list(
                            shards.all(),
                            (shard, to) ->
                                    to.varint(shard.id()).varint(shard.bytes()).bool(isCurrent(shard)));
            // A report that is lost is made good by the next.
            Futures.detach(calls.call(peer, Method.REPORT_SHORTAGE, out, AMPLE_REPORT_MILLIS));
        }
    }

    private Report read(ByteReader in) {
        var report = new Report(
                MemorySurvey.read(in), in.bool(), in.smallVarint(), new Int2LongOpenHashMap(), loop.millis());
        for (int left = in.count(); left > 0; left--) {
            int id = in.smallVarint();
            long bytesThere = in.varint();
            Shard here = shards.replicaIfAny(id);
            // Replicas with the same records differ in bytes, so theirs are compared only if one is behind.
            report.counted.put(id, in.bool() && here != null && isCurrent(here) ? here.bytes() : bytesThere);
        }
        return report;
    }

    private void judge(String node, Report report) {
        long missed = 0;
        int shared = 0;
        for (Shard shard : shards.all()) {
            if (shard.group().voters().contains(node)) {
                missed += shard.bytes() - report.counted.get(shard.id());
                shared++;
            }
        }
        boolean isSilent = loop.millis() - report.at > SILENT_AFTER_MILLIS;
        Missed all = siblings.miss(calls.localNode(), node, new Missed(missed, shared));
        MemorySurvey survey = isSilent
                ? report.survey.afterGrowth(all.bytes(), unseen(all, report)).sharedAmong(largeTenants)
                : report.survey.afterGrowth(Math.max(0, all.bytes()), 0);
        roomsForBlocks.put(node, survey.ofSmall().forBlocks());
        boolean shortOfDisk = report.shortOfDisk && !isSilent;
        boolean hasLeft = isSilent && shared == 0;
        if (!hasLeft && (survey.leastForLinks() < lowBytes || shortOfDisk)) {
            shortages.put(node, new Shortage(node, survey, shortOfDisk));
        } else {
            shortages.remove(node);
        }
    }

    /** Even a node that is not short may lack the room for a block. */
    long leastForBlocks(List<String> nodes) {
        return nodes.stream()
                .mapToLong(node -> roomsForBlocks.getOrDefault(node, Long.MAX_VALUE))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Its other shards, which cannot be seen from here, are taken to grow as these do. */
    private static long unseen(Missed seen, Report report) {
        return seen.bytes() > 0 ? seen.bytes() / seen.shards() * Math.max(0, report.shardsOnNode - seen.shards()) : 0;
    }

    private static boolean isCurrent(Shard shard) {
        return shard.group().leader() != null && shard.group().isCaughtUp();
    }
}
