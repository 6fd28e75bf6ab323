package io.idgraph.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.World;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A retired founder is marked for a restore that goes on without it. Then another founder loses its disk. */
class StraySeedTest {
    private static final List<String> MEMBERS = List.of("n1", "n0", "n3");

    private final BareCluster cluster = new BareCluster(1).up(4);
    private final World world = cluster.world;

    @BeforeEach
    void emptyAFounderBesideAStraySeed() {
        cluster.ask("n3", admin -> admin.decommission("n2"));
        cluster.awaitView("n3", 180_000, view -> view.nodes().size() == 3);
        world.runFor(90_000);
        cluster.markAndStart(MEMBERS, "word");
        cluster.awaitServing(MEMBERS);
        cluster.markAndStart(List.of("n2"), "word");

        world.machine("n0").kill();
        world.machine("n0").drive().wipe();
        cluster.start("n0");
        world.runFor(60_000);
    }

    @Test
    @ExpectedToFail(
            value = "a seed that waits counts as much as one that went on",
            withExceptions = AssertionError.class)
    void itJoinsTheSeedWhoseRestoreWentOn() {
        assertThat(cluster.idOf("n0")).isEqualTo(cluster.idOf("n1"));
    }

    @Test
    void itJoinsOnceItsAdviceIsFollowed() {
        assertThat(cluster.problemsOf("n0")).contains("n2=", "Stop those that do not belong, and restart this node");

        world.machine("n2").kill();
        world.machine("n0").kill();
        cluster.start("n0");
        world.runFor(10_000);

        cluster.awaitServing(MEMBERS);
    }
}
