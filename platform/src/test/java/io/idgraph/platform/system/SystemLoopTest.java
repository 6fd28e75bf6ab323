package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SystemLoopTest {
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();

    @AutoClose
    private final SystemLoop loop = new SystemLoop(failure::complete);

    @Test
    void runsTasksInTheOrderGiven() throws Exception {
        List<Integer> order = new ArrayList<>();
        IntStream.range(0, 50_000).forEach(i -> loop.execute(() -> order.add(i)));

        CompletableFuture.runAsync(() -> {}, loop).get();

        assertThat(order).hasSize(50_000).isSorted();
    }

    @Test
    void losesNoTaskFromManyThreads() throws Exception {
        CountDownLatch left = new CountDownLatch(200_000);

        IntStream.range(0, 200_000).parallel().forEach(i -> loop.execute(left::countDown));

        left.await();
        assertThat(failure).isNotDone();
    }

    @Test
    void firesTimersDuringAnEndlessChainOfTasksButNotCancelledOnes() throws Exception {
        List<String> fired = new ArrayList<>();
        CompletableFuture<Void> done = new CompletableFuture<>();
        loop.execute(() -> {
            loop.schedule(1, () -> fired.add("cancelled")).cancel();
            loop.schedule(2, () -> fired.add("kept"));
            loop.schedule(20, () -> done.complete(null));
            chainUntil(done);
        });

        done.get();

        assertThat(fired).containsExactly("kept");
    }

    @Test
    void runsNothingAfterATaskThatThrows() throws Exception {
        AtomicBoolean ranOn = new AtomicBoolean();
        loop.execute(() -> {
            loop.execute(() -> ranOn.set(true));
            throw new IllegalStateException("broken");
        });

        assertThat(failure.get()).hasMessage("broken");
        loop.eventLoop().submit(() -> {}).get();
        assertThat(ranOn).isFalse();
    }

    private void chainUntil(CompletableFuture<Void> done) {
        if (!done.isDone()) {
            loop.execute(() -> chainUntil(done));
        }
    }
}
