package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A founder's disk goes back to between {@code init} and its first start. */
class FounderRollbackTest {
    private static final List<String> FOUNDERS = List.of("n0", "n1", "n2");

    private final BareCluster cluster = new BareCluster(1);

    private void goBack(boolean isSnapshot) {
        Runnable restore = cluster.backUp(List.of("n2"), isSnapshot);
        cluster.up(3).ensureTenant("n0", "shop", 1);
        restore.run();
        cluster.start("n2");
        cluster.world.runFor(20_000);
    }

    @Test
    void itCatchesUpAlone() {
        goBack(true);

        cluster.awaitServing(FOUNDERS);
    }

    @Test
    @ExpectedToFail(value = "they look like the founder of another cluster", withExceptions = AssertionError.class)
    void soDoCopiedFiles() {
        goBack(false);

        cluster.awaitServing(FOUNDERS);
    }

    @Test
    void copiedFilesCatchUpOnceTheyAreEmptiedAsThePeersSay() {
        goBack(false);
        assertThat(cluster.objection("n0", "n2").reason()).contains("start it on an empty directory");

        cluster.world.machine("n2").kill();
        cluster.world.machine("n2").drive().wipe();
        cluster.start("n2");

        cluster.awaitServing(FOUNDERS);
    }
}
