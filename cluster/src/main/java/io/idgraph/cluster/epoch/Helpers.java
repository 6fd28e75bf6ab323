package io.idgraph.cluster.epoch;

import io.idgraph.cluster.slice.Hedging;
import io.idgraph.control.api.Directory;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Hands work that needs no state to other nodes, since a home's leader is what limits a spread tenant. Whatever a
 * helper fails to do, or is slow over, this node does itself.
 */
public final class Helpers {
    /** A call costs its sender about as much as planning this many bytes of events. */
    private static final int BYTES_PER_CALL = 16 << 10;
    /** Few, so that they keep their connections and compiled code. */
    private static final int NODES_MAX = 12;

    /** A draft that waits for a late slice asks another replica well before this. */
    private static final long DRAFT_PATIENCE_MILLIS_MIN = 100;

    /** A late delivery is mostly a slice's doing, which nobody else can cure. */
    private static final long DELIVERY_PATIENCE_MILLIS = 400;

    private static final long CALL_MILLIS = 2_000;

    private final Calls calls;
    private final Directory directory;
    private final int busyEpochBytes;
    private final Hedging drafts;
    private final Hedging deliveries;

    public Helpers(Loop loop, Calls calls, Directory directory, int busyEpochBytes) {
        drafts = new Hedging(loop, DRAFT_PATIENCE_MILLIS_MIN);
        deliveries = new Hedging(loop, DELIVERY_PATIENCE_MILLIS);
        this.calls = calls;
        this.directory = directory;
        this.busyEpochBytes = busyEpochBytes;
    }

    boolean isWorthHandingOn(int eventBytes, int callsToMake) {
        return eventBytes + (long) callsToMake * BYTES_PER_CALL >= busyEpochBytes / 2;
    }

    /** Nodes that hold the tenant's slices but not its home. None if the work is too little to hand on. */
    List<String> choose(int home, List<Integer> slices, int eventBytes, int callsToMake) {
        if (!isWorthHandingOn(eventBytes, callsToMake)) {
            return List.of();
        }
        List<String> busy = directory.nodesOf(home);
        // Starting after the home keeps different tenants from choosing the same nodes.
        return slices.stream()
                .sorted((a, b) -> Integer.compareUnsigned(a - home, b - home))
                .flatMap(shard -> directory.nodesOf(shard).stream())
                .filter(node -> !busy.contains(node) && !node.equals(calls.localNode()))
                .filter(node -> !drafts.shuns(node) && !deliveries.shuns(node))
                .distinct()
                .limit(NODES_MAX)
                .toList();
    }

    /** Each of the nodes stands in for the one before it. The work may be done more than once. */
    <T> CompletableFuture<T> delegate(
            List<String> nodes,
            Method method,
            ByteWriter request,
            Function<ByteReader, T> readReply,
            Supplier<CompletableFuture<T>> unaided) {
        return (method == Method.DRAFT_EPOCH ? drafts : deliveries)
                .ask(
                        nodes,
                        node -> calls.call(node, method, request, CALL_MILLIS).thenApply(readReply),
                        unaided);
    }
}
