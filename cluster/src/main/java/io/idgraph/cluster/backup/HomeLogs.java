package io.idgraph.cluster.backup;

import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.rpc.Calls;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers a {@link LogSurvey} for the shards that this node leads. */
record HomeLogs(Shards shards) {
    void serve(Calls calls) {
        calls.serve(
                Method.SURVEY_LOGS,
                (_, in) -> CompletableFuture.completedFuture(
                        new ByteWriter().list(homesOn(in.smallVarint(), in.i64()), LogSurvey.Home::writeTo)));
    }

    private List<LogSurvey.Home> homesOn(int shard, long cluster) {
        List<LogSurvey.Home> homes = new ArrayList<>();
        for (TenantReplica tenant : shards.leader(shard).tenants()) {
            HomeReplica home = tenant.ownership().active();
            if (home != null) {
                homes.add(new LogSurvey.Home(tenant.ref().id(), home.rules().position(), 0, 0));
            }
        }
        return homes;
    }
}
