package io.idgraph.replication.replica;

import io.idgraph.replication.checkpoint.Checkpoints;
import io.idgraph.replication.log.GroupStore;
import io.idgraph.replication.node.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Gets what state machines have forgotten off this node's disk. A scrub starts a new segment of the log, checkpoints
 * the groups that asked and those that need the older segments, and ends when those are deleted. All who ask while one
 * is under way share the next.
 */
final class Scrubs {
    /** A scrub may write every checkpoint on the node, so the next waits until the average is down to this. */
    private static final long BYTES_PER_MILLI = 16 << 10;

    private static final long FIRST_ROUTINE_MILLIS = Duration.ofHours(1).toMillis();
    private static final long ROUTINE_MILLIS = Duration.ofHours(12).toMillis();
    private static final long NO_SEGMENT_YET = Long.MAX_VALUE;

    private record Request(Checkpoints of, CompletableFuture<Void> done) {}

    private final NodeContext context;
    private final List<Request> waiting = new ArrayList<>();
    private List<Request> underWay = List.of();
    private long firstCleanSegment = NO_SEGMENT_YET;
    private long restUntilMillis = Long.MIN_VALUE;
    private long routineAtMillis;

    Scrubs(NodeContext context) {
        this.context = context;
        // Nodes that start together should not all do it at once.
        routineAtMillis = context.now()
                + FIRST_ROUTINE_MILLIS
                + Math.floorMod(new SplittableRandom(context.self().hashCode()).nextLong(), FIRST_ROUTINE_MILLIS);
    }

    CompletableFuture<Void> request(Checkpoints of) {
        var request = new Request(of, new CompletableFuture<>());
        waiting.add(request);
        return request.done;
    }

    /** A request whose end nobody waits for. */
    void add(Checkpoints of) {
        waiting.add(new Request(of, new CompletableFuture<>()));
    }

    /** A log holds whatever was sent, wanted or not, so even an idle one is let go of within a day. */
    void heartbeat(List<Checkpoints> all) {
        if (context.now() >= routineAtMillis) {
            routineAtMillis = context.now() + ROUTINE_MILLIS;
            all.forEach(this::add);
        }
        if (underWay.isEmpty() && !waiting.isEmpty() && context.now() >= restUntilMillis) {
            begin();
        } else if (firstCleanSegment != NO_SEGMENT_YET) {
            // Each time, since a replica may have come while the segment was being started.
            all.forEach(each -> each.letGoOfSegmentsBefore(firstCleanSegment));
            if (!context.store().hasSegmentsBefore(firstCleanSegment)
                    && underWay.stream().allMatch(request -> request.of.isRenewed())) {
                end();
            }
        }
    }

    private void begin() {
        underWay = List.copyOf(waiting);
        waiting.clear();
        context.store().startSegment(number -> {
            firstCleanSegment = number;
            underWay.forEach(request -> request.of.renew());
        });
    }

    private void end() {
        long segment = firstCleanSegment;
        firstCleanSegment = NO_SEGMENT_YET;
        context.platform()
                .disk()
                .syncDirectory()
                .whenComplete((_, failure) -> context.loop().execute(() -> {
                    if (failure != null) {
                        firstCleanSegment = segment;
                        return;
                    }
                    long bytes = context.store().groups().stream()
                            .mapToLong(GroupStore::checkpointBytes)
                            .sum();
                    restUntilMillis = context.now() + bytes / BYTES_PER_MILLI;
                    List<Request> ended = underWay;
                    underWay = List.of();
                    ended.forEach(request -> request.done.complete(null));
                }));
    }
}
