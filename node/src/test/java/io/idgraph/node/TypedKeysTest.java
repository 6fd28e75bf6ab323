package io.idgraph.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.idgraph.cluster.api.RestoreRequest;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.api.Levels;
import io.idgraph.simulated.Machine;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A key keeps its types wherever it goes, and never reaches a cluster that may have nodes of the last release. */
class TypedKeysTest {
    private static final List<String> DEVICES = List.of("device");

    private Levels release = new Levels(Levels.SECOND, Levels.SECOND);
    private final TestCluster cluster = newCluster(1);

    @Test
    void noneIsMadeBeforeTheFinalize() {
        cluster.put("shop", 1);

        assertThatThrownBy(() -> make("shop", DEVICES)).hasMessageContaining("upgrade finalize");
    }

    @Test
    void aRestoreBringsThemOnlyToAClusterThatCanReadThem() {
        var source = new RestoreFixture(cluster);
        TestCluster earlier = newCluster(2);
        source.tenant("shop", 1);
        source.archive();
        release = Levels.OF_THIS_RELEASE;
        for (TestCluster each : List.of(cluster, earlier)) {
            each.nodeMachines().forEach(Machine::kill);
            each.startStopped();
            each.world.runFor(5_000);
        }
        cluster.world.await(cluster.administration("n0").finalizeUpgrade(), TestCluster.CALL_MILLIS);
        for (String tenant : List.of("shop", KeyEntry.EVERY_TENANT)) {
            make(tenant, DEVICES);
            make(tenant, List.of());
        }
        cluster.world.runFor(30_000);

        assertThat(typesAfterRestoreTo(source.elsewhere())).containsExactly(DEVICES, List.of(), DEVICES, List.of());
        assertThat(typesAfterRestoreTo(source.elsewhere(earlier))).containsExactly(List.of(), List.of());
    }

    private static List<List<String>> typesAfterRestoreTo(RestoreFixture target) {
        target.run(new RestoreRequest(
                RestoreFixture.URL, null, RestoreRequest.END, RestoreRequest.END, null, 0, 0, true, true));
        return Stream.of("shop", KeyEntry.EVERY_TENANT)
                .flatMap(tenant -> target
                        .cluster
                        .world
                        .await(target.cluster.administration("n0").keys(tenant), TestCluster.CALL_MILLIS)
                        .stream())
                .map(KeyEntry::types)
                .toList();
    }

    private TestCluster newCluster(long seed) {
        return new TestCluster(seed, NodeSettings.defaults(), _ -> 4L << 30, 3, _ -> 1, _ -> release);
    }

    private void make(String tenant, List<String> types) {
        cluster.world.await(
                cluster.administration("n0").createKey(tenant, KeyHash.of(tenant + types), KeyScope.RESOLVE, "", types),
                TestCluster.CALL_MILLIS);
    }
}
