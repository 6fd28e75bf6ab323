package io.idgraph.cluster.slice;

import io.idgraph.platform.Loop;
import io.idgraph.platform.LoopIds;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica that answers a planner's question about a spread tenant. Any will do, since none answers without the epoch named. Another loop of
 * this machine costs no packet. Next comes the leader, which is the first to have that epoch.
 */
public final class DraftSources {
    /** A busy follower may have yet to run the write set. */
    private static final long PATIENCE_MILLIS_MIN = 25;

    private final Loop loop;
    private final Calls calls;
    private final GroupCalls groups;
    private final IntFunction<List<String>> nodesOfShard;
    private final Hedging hedging;

    public DraftSources(Loop loop, Calls calls, GroupCalls groups, IntFunction<List<String>> nodesOfShard) {
        this.loop = loop;
        this.calls = calls;
        this.groups = groups;
        this.nodesOfShard = nodesOfShard;
        hedging = new Hedging(loop, PATIENCE_MILLIS_MIN);
    }

    CompletableFuture<ByteReader> ask(int shard, ByteWriter request, long deadline) {
        return hedging.ask(
                inOrder(shard),
                node -> calls.call(node, Method.PLAN_EPOCH, request, deadline - loop.millis()),
                () -> groups.toLeader(shard, Method.PLAN_EPOCH, request, deadline));
    }

    CompletableFuture<ByteReader> askHere(ByteWriter request, long deadline) {
        return calls.call(calls.localNode(), Method.PLAN_EPOCH, request, deadline - loop.millis());
    }

    private List<String> inOrder(int shard) {
        String leader = groups.likelyLeader(shard);
        List<String> nodes = new ArrayList<>(nodesOfShard.apply(shard));
        nodes.sort(Comparator.comparing(node -> nearnessOf(node, leader)));
        return nodes;
    }

    private Nearness nearnessOf(String node, @Nullable String leader) {
        if (LoopIds.shareNode(node, calls.localNode())) {
            return node.equals(calls.localNode()) ? Nearness.THIS_LOOP : Nearness.THIS_MACHINE;
        }
        return node.equals(leader) ? Nearness.LEADER : Nearness.FOLLOWER;
    }

    /** This loop comes last, since it has turned the question down. */
    private enum Nearness {
        THIS_MACHINE,
        LEADER,
        FOLLOWER,
        THIS_LOOP
    }
}
