package io.idgraph.cluster.epoch;

import io.idgraph.control.api.Directory;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

    private static final long PATIENCE_MILLIS = 400;
    private static final long SHUN_MILLIS = 3_000;

    private final Loop loop;
    private final Calls calls;
    private final Directory directory;
    private final int busyEpochBytes;
    private final Set<String> shunned = new HashSet<>();

    public Helpers(Loop loop, Calls calls, Directory directory, int busyEpochBytes) {
        this.loop = loop;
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
                .filter(node -> !busy.contains(node) && !shunned.contains(node) && !node.equals(calls.localNode()))
                .distinct()
                .limit(NODES_MAX)
                .toList();
    }

    /** The work may be done twice, here and there. */
    <T> CompletableFuture<T> delegate(
            String node,
            Method method,
            ByteWriter request,
            Function<ByteReader, T> readReply,
            Supplier<CompletableFuture<T>> unaided) {
        return calls.call(node, method, request, PATIENCE_MILLIS)
                .thenApply(readReply)
                .exceptionallyCompose(thrown -> {
                    ServiceException.of(thrown); // Reports a reply that could not be read.
                    if (shunned.add(node)) {
                        loop.schedule(SHUN_MILLIS, () -> shunned.remove(node));
                    }
                    return Futures.attempt(unaided);
                });
    }
}
