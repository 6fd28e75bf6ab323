package io.idgraph.cluster.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.graph.answer.RetractionPage;
import io.idgraph.graph.table.Keys;
import io.idgraph.rpc.Futures;
import io.idgraph.simulated.World;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RetractionWalkTest {
    @Test
    void itReachesTheEndOfASmallTable() {
        assertThat(walk(16).isLast()).isTrue();
    }

    @Test
    @ExpectedToFail(value = "no member lists its retracted pairs", withExceptions = AssertionError.class)
    void itReachesTheEndOfALargeOneToo() {
        assertThat(walk(4096).isLast()).isTrue();
    }

    private static RetractionPage walk(int pages) {
        var world = new World(1);
        var loop = world.addMachine("n").start().loop();
        var walk = new RetractionWalk(
                loop,
                loop.millis() + RetractionWalk.MILLIS_MAX,
                key -> Futures.sleep(loop, 1).thenApply(_ -> new RetractionPage(List.of(), key + Keys.END / pages)));
        return world.await(walk.after(new RetractionPage(List.of(), 0)), 60_000);
    }
}
