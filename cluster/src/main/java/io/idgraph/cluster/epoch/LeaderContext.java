package io.idgraph.cluster.epoch;

import io.idgraph.cluster.admission.Capacity;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.ShardSettings;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.slice.InquiryRunner;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.slice.SliceQuestions;
import io.idgraph.cluster.state.Address;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.Directory;
import io.idgraph.graph.placement.ScatterGather;
import io.idgraph.graph.query.ReadPlanner;
import io.idgraph.platform.Beat;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.GroupCalls;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** What all the tenants led from this node share. */
public record LeaderContext(
        Loop loop,
        Beat beat,
        ShardSettings settings,
        GroupCalls groups,
        SliceQuestions questions,
        Directory directory,
        Capacity capacity,
        Helpers helpers) {
    private static final long STEP_MILLIS_MAX = 5_000;

    /** The deadline for calls to other shards that start now. */
    public long deadline() {
        return loop.millis() + STEP_MILLIS_MAX;
    }

    /** Reads a tenant whose home is here, as of its latest view or later. */
    public <R> CompletableFuture<R> inquire(
            Shard shard, TenantReplica tenant, HomeReplica home, Function<ReadPlanner, ScatterGather<R>> opener) {
        var point = ReadPoint.awaiting(home.publish(home.view()));
        var asker = home.isWhole()
                ? SliceQuestions.inPlace(tenant, home)
                : questions.forReader(new Address(shard.id(), tenant.ref().id()), point, false, deadline());
        return InquiryRunner.run(opener.apply(point.planner(tenant.keys())), asker);
    }
}
