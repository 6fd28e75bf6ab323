package io.idgraph.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.cluster.history.ScratchFile;
import io.idgraph.graph.table.Memory;
import io.idgraph.platform.Platform;
import io.idgraph.simulated.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkSchedulerTest {
    private final World world = new World(1);
    private final List<String> turns = new ArrayList<>();
    private final List<Tenant> awaited = new ArrayList<>();
    private final WorkScheduler scheduler;

    WorkSchedulerTest() throws IOException {
        Platform platform = world.addMachine("n0").start();
        scheduler = new WorkScheduler(platform.loop(), new ScratchFile(platform.disk()), new Memory(), 1);
        for (int other = 0; other < 100; other++) {
            scheduler.wake(new Tenant("other", 1));
        }
    }

    @Test
    void aTenantThatAReaderWaitsForPassesABurst() {
        await(new Tenant("awaited", 3));

        assertThat(turns).hasSize(103);
        assertThat(turns.lastIndexOf("awaited")).isLessThan(10);
    }

    @Test
    void aFloodOfReadersWinsLongWorkFewMoreTurns() {
        scheduler.wake(new Tenant("rival", 1_000));
        await(new Tenant("awaited", 1_000));

        assertThat(Collections.frequency(turns.subList(0, turns.lastIndexOf("awaited")), "rival"))
                .isGreaterThan(800);
    }

    @Test
    void aLedTenantsLongWorkPassesThatOfManyFollowers() {
        for (int follower = 0; follower < 20; follower++) {
            scheduler.wake(new Tenant("followed", 100));
        }
        scheduler.wake(new Tenant("led", 100));
        world.runFor(1_000);

        assertThat(turns).hasSize(2_200);
        assertThat(turns.lastIndexOf("led")).isLessThan(140);
    }

    @Test
    void followersKeepAShareBesideLedTenantsThatNeverFinish() {
        for (int led = 0; led < 20; led++) {
            scheduler.wake(new Tenant("led", 500));
        }
        scheduler.wake(new Tenant("followed", 100));
        world.runFor(1_000);

        assertThat(turns).hasSize(10_200);
        assertThat(turns.lastIndexOf("other")).isLessThan(3_000);
        assertThat(turns.lastIndexOf("followed")).isLessThan(5_000);
    }

    private void await(Tenant tenant) {
        scheduler.wake(tenant);
        awaited.add(tenant);
        world.runFor(1_000);
    }

    private final class Tenant extends WorkScheduler.Worker {
        private final String name;
        private int turnsLeft;

        Tenant(String name, int turnsLeft) {
            this.name = name;
            this.turnsLeft = turnsLeft;
        }

        @Override
        boolean announce() {
            return false;
        }

        @Override
        long work(long budget) {
            turns.add(name);
            awaited.forEach(scheduler::hurry);
            turnsLeft--;
            return 1;
        }

        @Override
        boolean hasWork() {
            return turnsLeft > 0;
        }

        @Override
        boolean isLed() {
            return name.startsWith("led");
        }

        @Override
        boolean isAwaited() {
            return true;
        }
    }
}
