package io.idgraph.cluster.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.platform.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class WorkSchedulerTest {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final WorkScheduler scheduler = new WorkScheduler(new ManualLoop(), 1_000);
    private long nanos;

    @Test
    void neighboursShortTurnsDoNotLengthenTheTurnsOfCostlyWork() {
        var costly = new Tenant(5_000);
        var neighbour = new Tenant(1_000);
        for (int round = 0; round < 20; round++) {
            costly.longestNanos = 0;
            costly.give(1_000);
            for (int i = 0; i < 50; i++) {
                neighbour.give(1);
            }
        }

        assertThat(costly.longestNanos).isLessThan(1_500_000);
    }

    private final class Tenant implements WorkScheduler.Worker {
        private final long nanosPerUnit;
        private long left;
        long longestNanos;

        Tenant(long nanosPerUnit) {
            this.nanosPerUnit = nanosPerUnit;
        }

        void give(long units) {
            left = units;
            scheduler.wake(this);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
        }

        @Override
        public long work(long budget) {
            long done = Math.min(left, budget);
            left -= done;
            nanos += done * nanosPerUnit;
            longestNanos = Math.max(longestNanos, done * nanosPerUnit);
            return done;
        }

        @Override
        public boolean hasWork() {
            return left > 0;
        }
    }

    /** Its clock moves only by the tenants' work. */
    private final class ManualLoop implements Loop {
        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        @Override
        public Timer schedule(long delayMillis, Runnable task) {
            tasks.add(task);
            return () -> tasks.remove(task);
        }

        @Override
        public long nanoTime() {
            return nanos;
        }

        @Override
        public long wallMillis() {
            return millis();
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(1);
        }
    }
}
