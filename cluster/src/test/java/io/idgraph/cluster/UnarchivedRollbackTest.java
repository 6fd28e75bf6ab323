package io.idgraph.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.simulated.Drive;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The control group's disks go back unmarked, and no archive shows it. */
class UnarchivedRollbackTest extends GrownClusterFixture {
    private static final String NO_CENSUS = "it looks like a power loss, after which no census runs";

    private final TenantEntry tenant = tenantWithHistory(1);

    @Test
    @ExpectedToFail(value = NO_CENSUS, withExceptions = AssertionError.class)
    void aRevokedKeyStaysRefused() {
        KeyHash key = KeyHash.of("a key");
        cluster.call("n0", _ -> cluster.administration("n0").createKey("t", key, KeyScope.READ, ""));
        List<Drive.Image> snapshots = backUp();
        cluster.call("n0", _ -> cluster.administration("n0").revokeKey("t", key.id()));

        rebootOn(snapshots);
        cluster.world.runFor(30_000);

        assertThat(cluster.failureOf("n1", _ -> cluster.administration("n1").key(key)))
                .isNotNull();
    }

    @Test
    @ExpectedToFail(value = NO_CENSUS, withExceptions = AssertionError.class)
    void aSecondHomeIsNoticed() {
        List<Drive.Image> snapshots = backUp();
        int successor = grow();
        cluster.moveHome(tenant, successor, List.of(successor));
        write(tenant, "cookie:after");
        NEWCOMERS.forEach(node -> cluster.world.machine(node).kill());

        rebootOn(snapshots);
        write(tenant, "cookie:since");
        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(60_000);

        if (idOf("n0", tenant, "cookie:after") == null) {
            assertThat(view().problems()).as("without the other home's write").isNotEmpty();
        }
    }
}
