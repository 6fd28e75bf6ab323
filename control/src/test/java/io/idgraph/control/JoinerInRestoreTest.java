package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.control.api.Administration;
import io.idgraph.control.api.KeyEntry;
import io.idgraph.control.api.KeyHash;
import io.idgraph.control.api.KeyScope;
import io.idgraph.control.catalog.Change;
import io.idgraph.rpc.Failure;
import io.idgraph.simulated.Machine;
import io.idgraph.simulated.World;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node joins a restored cluster that has its plan, but whose control group has not reopened. */
class JoinerInRestoreTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");
    private static final KeyHash KEY = KeyHash.of("a key that may have been revoked since");

    @ParameterizedTest
    @CsvSource({"1, true, false", "2, true, true", "3, false, false", "4, false, true"})
    void itTrustsNoNameOrKeyFromBeforeTheRestore(long seed, boolean isEmpty, boolean restarts) {
        BareCluster cluster = new BareCluster(seed).up(4);
        World world = cluster.world;
        cluster.ensureTenant("n0", "shop", 1);
        cluster.wish(List.of(new Change.KeyCreated(new KeyEntry(KEY, "shop", KeyScope.READ, 0, ""))));
        world.runFor(5_000);
        Machine joiner = world.machine("n3");
        joiner.kill();
        if (isEmpty) {
            joiner.drive().wipe();
        } else {
            joiner.drive().corrupt("cluster", 0);
        }
        cluster.markAndStart(FOUNDERS, "word");
        world.runFor(2_000);
        cluster.ask("n0", admin -> admin.acceptLoss(List.of("n3")));
        assertThat(world.runUntil(() -> cluster.control("n0").identity().plan() != null, 30_000))
                .isTrue();
        world.machine("n1").kill();
        world.machine("n2").kill();
        Supplier<Administration> joined = () -> cluster.control("n3").administration();
        BooleanSupplier trusts =
                () -> joined.get().cachedKey(KEY) != null || joined.get().cachedTenant("shop") != null;

        cluster.start("n3", List.of("n0"));
        assertThat(world.runUntil(trusts, 20_000)).isFalse();
        assertThat(cluster.idOf("n3")).isEqualTo(cluster.idOf("n0"));
        if (restarts) {
            joiner.kill();
            cluster.start("n3", List.of("n0"));
            assertThat(world.runUntil(trusts, 20_000)).isFalse();
        }
        assertThat(cluster.failureOf("n3", admin -> admin.key(KEY))).isEqualTo(Failure.UNAVAILABLE);

        cluster.up(4);
        assertThat(cluster.failureOf("n3", admin -> admin.key(KEY))).isNull();
        assertThat(joined.get().cachedTenant("shop")).isNotNull();
    }
}
