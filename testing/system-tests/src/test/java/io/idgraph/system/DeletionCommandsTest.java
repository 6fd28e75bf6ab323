package io.idgraph.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.client.Event;
import io.idgraph.client.IdgraphException;
import io.idgraph.client.Tenant;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(SharedCluster.class)
class DeletionCommandsTest {
    @Test
    void aTenantGoesOnlyWithItsNameGivenTwiceAndItsSuccessorSharesNothing() {
        Tenant tenant = SharedCluster.newTenant("leaving", Map.of());
        tenant.send(List.of(Event.link(1, "login:ada", "cookie:c")));
        long last = tenant.info().position();
        tenant.keys().create("read", "");
        run("tenant policy leaving --purge-after-hours 0").succeeded();

        assertThat(run("tenant delete leaving").err()).contains("--confirm");
        assertThat(run("tenant delete leaving --confirm other").err()).contains("must repeat");
        assertFails(() -> tenant.delete("other"), 400);
        assertThat(tenant.info().purgeAfterHours()).isZero();

        run("tenant delete leaving --confirm leaving").succeeded();

        assertFails(tenant::info, 404);
        assertFails(() -> tenant.resolve("login:ada"), 404);
        assertFails(() -> tenant.send(List.of(Event.link(2, "login:bob", "cookie:d"))), 404);
        assertFails(() -> tenant.delete("leaving"), 404);
        assertThat(tenant.put(Map.of()).purgeAfterHours()).isEqualTo(168);
        assertThat(tenant.resolve("login:ada")).isEmpty();
        assertThat(tenant.keys().list()).isEmpty();
        assertFails(() -> tenant.changes(last, Duration.ZERO), 410);
        assertThat(tenant.delete("leaving").unconfirmedNodes()).isNotNull();
    }

    private static void assertFails(Runnable call, int status) {
        assertThatThrownBy(call::run)
                .isInstanceOfSatisfying(
                        IdgraphException.class, e -> assertThat(e.status()).isEqualTo(status));
    }

    private static Run run(String command) {
        return Run.onSharedCluster(command.split(" ", -1));
    }
}
