package io.idgraph.cluster.gateway;

import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.event.EventWeight;
import io.idgraph.graph.result.Outcomes;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.GroupCalls;
import io.idgraph.rpc.Method;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteReader;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.concurrent.CompletableFuture;

/** Gets one tenant's batch to its home, or to one of its lanes if the last reply named any. */
final class LaneRouter {
    private static final long ADVICE_MILLIS = 2_000;
    /** A lane drafts a request whole. */
    private static final int BYTES_MAX = 1 << 20;

    private final Loop loop;
    private final HomeRouter homes;
    private final GroupCalls groups;
    private final Int2ObjectMap<Advice> adviceByTenant = new Int2ObjectOpenHashMap<>();
    private int turn;

    LaneRouter(Loop loop, HomeRouter homes, GroupCalls groups) {
        this.loop = loop;
        this.homes = homes;
        this.groups = groups;
    }

    /** Every copy has the same body, so the home's receipts keep a second one out of the log. */
    CompletableFuture<Outcomes> write(TenantEntry tenant, EventBatch batch, HomeRouter.Body body, long deadline) {
        Advice advice = adviceByTenant.get(tenant.id());
        CompletableFuture<ByteReader> reply;
        if (advice != null && loop.millis() < advice.until && suitsLanes(batch)) {
            var lane = new Address(advice.lanes.getInt(Math.floorMod(turn++, advice.lanes.size())), tenant.id());
            reply = groups.toLeader(
                            lane.shard(),
                            Method.WRITE_TO_LANE,
                            lane.request().add(out -> body.writeTo(out, false)),
                            deadline)
                    .exceptionallyCompose(thrown -> afterLane(ServiceException.of(thrown), tenant, body, deadline));
        } else {
            reply = homes.toLeader(tenant, Method.WRITE_EVENTS, body, deadline);
        }
        return reply.thenApply(in -> read(tenant.id(), in));
    }

    /** The home alone puts retractions first, and knows the room for events of many pairs. */
    private static boolean suitsLanes(EventBatch batch) {
        return batch.hasLinks() && batch.byteSize() <= BYTES_MAX && EventWeight.of(batch) == 0;
    }

    private CompletableFuture<ByteReader> afterLane(
            ServiceException failure, TenantEntry tenant, HomeRouter.Body body, long deadline) {
        if (failure.failure() == Failure.OVERLOADED || failure.failure() == Failure.UNAVAILABLE) {
            return CompletableFuture.failedFuture(failure);
        }
        return homes.toLeader(tenant, Method.WRITE_EVENTS, body, deadline).exceptionallyCompose(thrown -> {
            ServiceException atHome = ServiceException.of(thrown);
            // "Overloaded" would deny that the lane's copy may be saved.
            return atHome.failure() == Failure.OVERLOADED
                    ? ServiceException.failed(Failure.UNAVAILABLE, "the events may or may not be saved")
                    : CompletableFuture.failedFuture(atHome);
        });
    }

    private Outcomes read(int tenant, ByteReader reply) {
        Outcomes outcomes = Outcomes.read(reply);
        if (!reply.hasMore()) {
            adviceByTenant.remove(tenant);
            return outcomes;
        }
        var lanes = new IntArrayList();
        while (reply.hasMore()) {
            lanes.add(reply.smallVarint());
        }
        adviceByTenant.put(tenant, new Advice(lanes, loop.millis() + ADVICE_MILLIS));
        return outcomes;
    }

    private record Advice(IntList lanes, long until) {}
}
