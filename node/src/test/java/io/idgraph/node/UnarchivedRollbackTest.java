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

    /** Elections take the lost history's version past the other's, so that only its own nodes can tell. */
    @ParameterizedTest
    @ValueSource(ints = {0, 12})
    void aSecondHomeIsNoticed(int elections) {
        forkWithTwoHomes(elections);

        assertIsHeld();
        NEWCOMERS.forEach(node -> cluster.world.machine(node).kill());
        List.of("n0", "n1", "n2").forEach(node -> cluster.world.machine(node).kill());
        List.of("n0", "n1", "n2").forEach(cluster::start);
        cluster.world.runFor(20_000);
        assertIsHeld();
    }

    @ParameterizedTest
    @ValueSource(strings = {"emptying", "a restore", "a word"})
    void theOperatorEndsTheHoldBy(String remedy) {
        forkWithTwoHomes(0);
        NEWCOMERS.forEach(node -> cluster.world.machine(node).kill());

        switch (remedy) {
            case "emptying" -> {
                NEWCOMERS.forEach(node -> cluster.world.machine(node).drive().wipe());
                NEWCOMERS.forEach(cluster::start);
            }
            case "a restore" -> restoreFounders(backUp().subList(0, 3));
            default -> vouch("n0", "n1", "n2");
        }
        cluster.world.runFor(30_000);

        assertThat(idOf(cluster.call("n1", service -> service.tenant("t")), "cookie:since"))
                .isNotNull();
    }

    private void forkWithTwoHomes(int elections) {
        List<Drive.Image> snapshots = backUp();
        for (int i = 0; i < elections; i++) {
            cluster.nodeMachines().forEach(Machine::kill);
            cluster.startStopped();
            cluster.put("elected" + i, 1);
        }
        int successor = grow();
        cluster.moveHome(tenant, successor, List.of(successor));
        write(tenant, "cookie:after");
        NEWCOMERS.forEach(node -> cluster.world.machine(node).kill());
        rebootOn(snapshots);
        write(tenant, "cookie:since");

        NEWCOMERS.forEach(cluster::start);
        cluster.world.runFor(60_000);
    }

    private void assertIsHeld() {
        for (String node : List.of("n0", "n1", "n2")) {
            assertThat(cluster.failureOf(node, service -> service.tenant("t"))).isEqualTo(Failure.UNAVAILABLE);
            assertThat(cluster.administration(node).cachedTenant("t")).isNull();
        }
        assertThat(view().problems().toString()).contains("forked_history", "[n3, n4, n5]", "mark-restored --token");
    }
}
