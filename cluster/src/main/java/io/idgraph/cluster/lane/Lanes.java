package io.idgraph.cluster.lane;

import io.idgraph.cluster.admission.Write;
import io.idgraph.cluster.admission.WriteQueue;
import io.idgraph.cluster.epoch.LaneCalls;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.request.RequestId;
import io.idgraph.cluster.request.RequestPart;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.state.Address;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The {@link Lane}s that this node leads. One exists only while it has writes. */
public final class Lanes {
    private static final long TICK_MILLIS = 200;

    private final LeaderContext context;
    private final Shards shards;
    private final WriteQueue.NodeBudget budget;
    private final Map<Address, Lane> lanes = new LinkedHashMap<>();
    private boolean isTicking;

    public Lanes(LeaderContext context, Shards shards, WriteQueue.NodeBudget budget) {
        this.context = context;
        this.shards = shards;
        this.budget = budget;
    }

    public void serve(Calls calls) {
        calls.serve(Method.WRITE_TO_LANE, (from, in) -> write(in, !from.equals(calls.localNode())));
        calls.serve(Method.DRAFT_LANE, (_, in) -> draft(Address.read(in), LaneCalls.Pull.read(in)));
        calls.serve(
                Method.RECALL_REPEATS,
                (_, in) -> CompletableFuture.completedFuture(
                        known(Address.read(in)).recall(LaneCalls.Recall.read(in))));
        calls.serve(Method.ANSWER_LANE, (_, in) -> {
            known(Address.read(in)).answer(LaneCalls.Verdict.read(in));
            return CompletableFuture.completedFuture(new ByteWriter());
        });
    }

    private CompletableFuture<ByteWriter> write(ByteReader in, boolean fromPeer) {
        var address = Address.read(in);
        Shard shard = shards.leader(address.shard());
        var id = RequestId.read(in);
        String spelling = in.string();
        var batch = EventBatch.of(in);
        Lane lane = lanes.computeIfAbsent(address, _ -> new Lane(context, address, budget));
        tickSoon();
        context.capacity().requireDiskFor(shard.id());
        lane.requireRoomFor(batch);
        if (fromPeer) {
            batch.check();
        }
        return lane.write(new Write(
                batch,
                new RequestPart(id, 0, batch.count()),
                spelling,
                context.loop().millis()));
    }

    private CompletableFuture<ByteWriter> draft(Address address, LaneCalls.Pull pull) {
        Shard shard = shards.leader(address.shard());
        Lane lane = lanes.get(address);
        return lane == null ? CompletableFuture.completedFuture(new ByteWriter()) : lane.draft(shard, pull);
    }

    /** A node that no longer leads still answers for its drafts. */
    private Lane known(Address address) {
        Lane lane = lanes.get(address);
        if (lane == null) {
            shards.leader(address.shard());
            throw new ServiceException(Failure.OVERTAKEN, "the lane has given its draft up");
        }
        return lane;
    }

    private void tickSoon() {
        if (!isTicking && !lanes.isEmpty()) {
            isTicking = true;
            context.loop().schedule(TICK_MILLIS, () -> {
                isTicking = false;
                List.copyOf(lanes.entrySet()).forEach(lane -> tick(lane.getKey(), lane.getValue()));
                tickSoon();
            });
        }
    }

    private void tick(Address address, Lane lane) {
        Shard shard = shards.replicaIfAny(address.shard());
        lane.expire(shard != null && shard.group().isLeader());
        if (lane.isIdle()) {
            lanes.remove(address);
        }
    }
}
