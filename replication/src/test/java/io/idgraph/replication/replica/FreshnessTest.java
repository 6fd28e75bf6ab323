package io.idgraph.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.simulated.World;
import org.junit.jupiter.api.Test;

class FreshnessTest {
    @Test
    void aBoundAtAnEntryThatWasLaterCutOffDoesNotHoldUpNewerOnes() {
        var world = new World(1);
        var freshness = new Freshness(world.addMachine("a").start().loop());
        freshness.learn(freshness.stamp(), 5, 3);
        world.runFor(1_000);

        freshness.learn(freshness.stamp(), 4, 4);

        assertThat(freshness.stalenessMillis()).isEqualTo(1);
    }
}
