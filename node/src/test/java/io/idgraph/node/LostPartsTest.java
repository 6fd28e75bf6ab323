package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RecoveryRequest;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What is missing from a tenant must not pass for all there is. */
class LostPartsTest extends LossFixture {
    @Test
    void theLogOfALostMiddleHomeIsNotSkipped() {
        TenantEntry tenant = tenantWithHistory(1);
        int middle = tenant.home() % 4 + 1;
        int last = middle % 4 + 1;
        cluster.starve("n0", shard -> shard == middle);
        cluster.world.runFor(5_000);
        cluster.moveHome(tenant, middle, List.of(tenant.home()));
        long lost = write(tenant, "cookie:middle");
        cluster.moveHome(tenant, last, List.of(tenant.home()));
        write(tenant, "cookie:last");

        goBackToStarvedNode();
        cluster.world.runFor(10_000);

        assertThat(cluster.failureOf("n1", service -> service.log(tenant, lost - 1, 10)))
                .isEqualTo(Failure.GONE);
    }

    @Test
    void aRecoveryDoesNotFinishAnInterruptedDiscard() {
        TenantEntry tenant = tenantWithHistory(1);
        String id = idOf(tenant, "cookie:kept");
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(tenant.home(), tenant.id()).request().i64(tenant.seed()));
        cluster.awaitSetAside(true);
        // That node does the work.
        String gateway =
                cluster.call("n0", _ -> cluster.administration("n0").cluster()).controlLeader();
        Futures.detach(cluster.service(gateway).recover(tenant, RecoveryRequest.DISCARD));
        assertThat(cluster.world.runUntil(
                        () -> cluster.nodeMachines().stream()
                                .flatMap(machine -> cluster.node(machine.name()).loads().stream())
                                .flatMap(shard -> shard.tenants().stream())
                                .anyMatch(load -> load.tenant() != tenant.id()),
                        5_000))
                .isTrue();
        cluster.world.machine(gateway).kill();
        cluster.startStopped();

        cluster.recover(tenant, false);

        assertThat(idOf(cluster.call("n0", service -> service.tenant("t")), "cookie:kept"))
                .isEqualTo(id);
    }
}
