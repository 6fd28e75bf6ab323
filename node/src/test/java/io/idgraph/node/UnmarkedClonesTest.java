package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Drive;
import io.idgraph.simulated.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stopped cluster's volumes are cloned, the clones run on the same machines, and then the originals start. */
class UnmarkedClonesTest extends LossFixture {
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aDrillThatOnlyReadsLeavesTheOriginalsFit(int partitions) {
        TenantEntry tenant = tenantWithHistory(partitions);
        setArchive();

        drill(() -> assertThat(idOf(tenant, "cookie:kept")).isNotNull());

        assertThat(idOf(tenant, "cookie:kept")).isNotNull();
        write(tenant, "cookie:since");
    }

    @Test
    @ExpectedToFail(value = "the cluster may as well have moved to the clones", withExceptions = AssertionError.class)
    void soDoesOneThatTriesAWrite() {
        TenantEntry tenant = tenantWithHistory(1);

        drill(() -> write(tenant, "cookie:trial"));

        assertThat(cluster.failureOf("n1", service -> service.describe(tenant))).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void theyDoNotServeWithoutAWriteOfTheClones(int partitions) {
        TenantEntry tenant = tenantWithHistory(partitions);

        drill(() -> write(tenant, "cookie:later"));

        assertWaits(tenant);
    }

    @Test
    void norWithoutARevocation() {
        TenantEntry tenant = tenantWithHistory(1);
        KeyHash key = KeyHash.of("a key");
        cluster.call("n0", _ -> cluster.administration("n0").createKey("t", key, KeyScope.READ, ""));

        drill(() -> cluster.call("n0", _ -> cluster.administration("n0").revokeKey("t", key.id())));

        assertWaits(tenant);
    }

    private void assertWaits(TenantEntry tenant) {
        assertThat(cluster.failureOf("n1", service -> service.describe(tenant))).isEqualTo(Failure.UNAVAILABLE);
    }

    /** The clones also restart once. */
    private void drill(Runnable use) {
        cluster.world.runFor(30_000);
        cluster.nodeMachines().forEach(Machine::kill);
        List<Drive.Image> volumes = backUp();
        startAtOtherPaths(volumes);
        use.run();
        cluster.world.runFor(120_000);
        cluster.nodeMachines().forEach(Machine::kill);
        cluster.startStopped();
        startAtOtherPaths(volumes);
    }

    private void startAtOtherPaths(List<Drive.Image> volumes) {
        for (int i = 0; i < volumes.size(); i++) {
            Machine machine = cluster.nodeMachines().get(i);
            machine.kill();
            machine.drive().restore(volumes.get(i), true);
            machine.drive().mountAtOtherPath();
        }
        cluster.startStoppedWithoutWaiting();
        cluster.world.runFor(30_000);
    }
}
