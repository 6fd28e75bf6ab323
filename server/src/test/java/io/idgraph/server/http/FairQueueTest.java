package io.idgraph.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class FairQueueTest {
    private final Queue<Runnable> afterPolling = new ArrayDeque<>();
    private final StringBuilder order = new StringBuilder();
    private long now;
    private final FairQueue queue = new FairQueue(() -> now, afterPolling::add);

    @Test
    void aFloodHoldsTheThreadForASliceAtATime() {
        for (int i = 0; i < 6; i++) {
            offer("a", FairQueue.SLICE_NANOS / 2);
        }
        poll();
        poll();
        offer("b", 1);

        assertThat(order).hasToString("aa|aa|aab");
    }

    @Test
    void accountsShareTimeAndNotTurns() {
        for (int i = 0; i < 4; i++) {
            offer("A", 4 * FairQueue.SLICE_NANOS);
        }
        poll();
        for (int i = 0; i < 6; i++) {
            offer("b", FairQueue.SLICE_NANOS * 3 / 4);
        }
        while (!afterPolling.isEmpty()) {
            poll();
        }

        assertThat(order).hasToString("A|A|bb|bb|bb|A|A");
    }

    private void offer(String account, long nanos) {
        Runnable task = () -> {
            order.append(account);
            now += nanos;
        };
        long start = now;
        if (queue.mayServeAt(start)) {
            task.run();
            queue.served(start);
        } else {
            queue.add(account, task);
        }
    }

    private void poll() {
        order.append('|');
        afterPolling.remove().run();
    }
}
