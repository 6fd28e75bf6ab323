package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.catalog.Change;
import io.idgraph.platform.Network;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LargeDirectoryTest {
    private static final int TENANTS = 10_000;

    private final BareCluster cluster = new BareCluster(1).up(4);
    private int largestMessageBytes;

    @Test
    void nodesThatAreFarBehindFetchItInPiecesAndTrustNoOldKeyMeanwhile() {
        cluster.ensureTenant("n3", "shop", 1);
        KeyHash revoked = KeyHash.of("revoked");
        cluster.ask("n3", admin -> admin.createKey("shop", revoked, KeyScope.READ, ""));
        cluster.world.runFor(10_000);
        cluster.world.machine("n3").kill();
        cluster.wish(List.of(new Change.KeyRevoked(revoked)));
        fill();

        cluster.world.network().setFilter(message -> {
            if (message.lane() != Network.Lane.REPLICATION) {
                largestMessageBytes = Math.max(largestMessageBytes, message.bytes().length);
            }
            return !cluster.world.chance(0.02);
        });
        cluster.start("n3");
        assertThat(cluster.world.runUntil(
                        () -> cluster.control("n3").administration().cachedKey(revoked) != null, 15_000))
                .isFalse();
        cluster.up(5);

        assertHasAll("n3");
        assertHasAll("n4");
        assertThat(largestMessageBytes).isLessThan(64 << 10);
    }

    @Test
    void itOutlastsAPowerLossOfAllNodes() {
        fill();
        cluster.world.machines().forEach(Machine::losePower);

        cluster.up(4);

        cluster.world.machines().forEach(machine -> assertHasAll(machine.name()));
    }

    @Test
    void aRestoreGoesOnThoughNoNodesCopyHasTheNewDirectory() {
        List<String> nodes = List.of("n0", "n1", "n2", "n3");
        fill();
        cluster.world.runFor(2_000);

        cluster.markAndStart(nodes, "word");

        cluster.awaitServing(nodes);
        nodes.forEach(this::assertHasAll);
    }

    private void fill() {
        for (int from = 0; from < TENANTS; from += 100) {
            cluster.wish(IntStream.range(from, from + 100)
                    .boxed()
                    .flatMap(i -> Stream.<Change>of(
                            new Change.TenantAsked("t" + i, i, 1, 1),
                            new Change.KeyCreated(new KeyEntry(KeyHash.of("t" + i), "t" + i, KeyScope.READ, 0, ""))))
                    .toList());
        }
    }

    private void assertHasAll(String node) {
        assertThat(cluster.ask(node, Administration::tenants)).hasSizeGreaterThanOrEqualTo(TENANTS);
        Administration copy = cluster.control(node).administration();
        for (int i = 0; i < TENANTS; i++) {
            assertThat(copy.cachedTenant(copy.cachedKey(KeyHash.of("t" + i)).tenant())
                            .seed())
                    .isEqualTo(i);
        }
    }
}
