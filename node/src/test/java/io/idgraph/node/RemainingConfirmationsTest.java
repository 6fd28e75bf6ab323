package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.api.RemainsPage;
import io.idgraph.cluster.state.Address;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.event.Op;
import io.idgraph.rpc.Method;
import org.junit.jupiter.api.Test;

class RemainingConfirmationsTest extends LossFixture {
    @Test
    void aConfirmedSecondEmailIsNotHeldWhenTheRemainsAreImported() {
        TenantEntry tenant = cluster.put("t", 1);
        cluster.write(
                "n0",
                tenant,
                TestCluster.link(1, "login:ada", "email:ada@shop.io"),
                new Event(
                        Op.LINK, null, 2, TestCluster.identifiers("login:ada", "email:ada@work.io"), Flags.CONFIRMED));
        new FaultyPeer(cluster.world)
                .send(
                        Method.STOP_HOME,
                        new Address(tenant.home(), tenant.id()).request().i64(tenant.seed()));
        cluster.awaitSetAside(true);
        TenantEntry copy = cluster.put("copy", 1);

        for (RemainsPage.Cursor next = RemainsPage.Cursor.START; next != null; ) {
            RemainsPage.Cursor from = next;
            RemainsPage page = cluster.call("n0", service -> service.remains(tenant, tenant.home(), from));
            page.events().forEach(event -> cluster.write("n0", copy, event));
            next = page.next();
        }

        assertThat(idOf(copy, "email:ada@work.io")).isNotNull().isEqualTo(idOf(copy, "email:ada@shop.io"));
    }
}
