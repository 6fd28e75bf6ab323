package io.idgraph.cluster.admission;

import io.idgraph.cluster.shard.Siblings;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The memory that this node has promised to blocks under way. Leaders on all its loops, and on other nodes, count on the
 * same room, so a large block asks each replica's node to hold its share.
 */
final class BlockHolds {
    private static final long ANSWER_MILLIS = 500;

    /** In case its leader has died. */
    private static final long LAPSE_MILLIS = 15_000;

    private final Loop loop;
    private final Calls calls;
    private final AtomicLong bytesOnNode;
    private final Map<Long, Long> heldForPeers = new HashMap<>();

    BlockHolds(Loop loop, Calls calls, Siblings siblings, LongSupplier ownRoom) {
        this.loop = loop;
        this.calls = calls;
        bytesOnNode = siblings.blockBytes();
        calls.serve(Method.HOLD_ROOM, (_, in) -> {
            long id = in.i64();
            long bytes = in.varint();
            release(id);
            boolean fits = bytes <= ownRoom.getAsLong() - bytes();
            if (fits && bytes > 0) {
                bytesOnNode.addAndGet(bytes);
                heldForPeers.put(id, bytes);
                loop.schedule(LAPSE_MILLIS, () -> release(id));
            }
            return CompletableFuture.completedFuture(new ByteWriter().bool(fits));
        });
    }

    long bytes() {
        return bytesOnNode.get();
    }

    void holdHere(long bytes, CompletableFuture<?> until) {
        bytesOnNode.addAndGet(bytes);
        Futures.whenDone(until, (_, _) -> bytesOnNode.addAndGet(-bytes));
    }

    /** Gives false if one of them lacks the room. One that does not answer has been judged by its last survey. */
    CompletableFuture<Boolean> holdOnPeers(List<String> members, long bytes, CompletableFuture<?> until) {
        long id = loop.random().nextLong();
        List<String> peers =
                members.stream().filter(node -> !node.equals(calls.localNode())).toList();
        Futures.whenDone(until, (_, _) -> peers.forEach(peer -> Futures.detach(ask(peer, id, 0))));
        List<CompletableFuture<Boolean>> answers =
                peers.stream().map(peer -> ask(peer, id, bytes)).toList();
        return Futures.all(answers).thenApply(_ -> answers.stream().allMatch(CompletableFuture::join));
    }

    private CompletableFuture<Boolean> ask(String peer, long id, long bytes) {
        return calls.call(peer, Method.HOLD_ROOM, new ByteWriter().i64(id).varint(bytes), ANSWER_MILLIS)
                .handle((answer, unanswered) -> unanswered != null || answer.bool());
    }

    private void release(long id) {
        Long bytes = heldForPeers.remove(id);
        bytesOnNode.addAndGet(bytes == null ? 0 : -bytes);
    }
}
