package io.idgraph.node;

import static io.idgraph.node.TestCluster.link;
import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.epoch.EpochSender;
import io.idgraph.cluster.epoch.LeaderContext;
import io.idgraph.cluster.shard.Shard;
import io.idgraph.cluster.shard.Shards;
import io.idgraph.cluster.shard.TenantReplica;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.ServiceException;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;

class ClosedSenderTest {
    /** A closed replica must not reach out for anything. */
    private static final LeaderContext NOTHING =
            new LeaderContext(null, null, null, null, null, null, null, null, null);

    private final TestCluster cluster = new TestCluster(NodeSettings.defaults());

    @Test
    void aWriteSetWhoseTurnComesAfterItsReplicaClosedIsLeftToTheNextLeader() {
        TenantEntry tenant = cluster.put("t", 4);
        Node leader = cluster.node(cluster.lastingLeaderOfHome(tenant));
        cluster.write("n0", tenant, link(1, "login:a", "cookie:a"));
        Shards shards = FieldSupport.extraction().fieldValue("shards", Shards.class, leader);
        Shard shard = shards.replica(tenant.home());
        TenantReplica replica = shard.requireTenant(tenant.id());
        HomeReplica home = replica.ownership().require();
        var sender = new EpochSender(NOTHING, shard, replica.ref());

        shard.close();

        assertThat(sender.owesNothing(home)).isFalse();
        assertThat(sender.deliver(home).exceptionNow())
                .isInstanceOfSatisfying(
                        ServiceException.class,
                        error -> assertThat(error.failure())
                                .isEqualTo(ServiceException.tryOtherNode().failure()));
    }
}
