package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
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
    void urgentTasksGoFirstButCannotKeepOthersOut() throws Exception {
        List<String> order = new ArrayList<>();
        CompletableFuture<Void> floodEnded = new CompletableFuture<>();
        loop.executeFirst(() -> {
            loop.execute(() -> order.add("ordinary"));
            loop.executeFirst(new Runnable() {
                @Override
                public void run() {
                    if (order.isEmpty()) {
                        loop.executeFirst(this);
                    } else {
                        floodEnded.complete(null);
                    }
                }
            });
        });
        floodEnded.get();
        loop.eventLoop()
                .submit(() -> {
                    loop.execute(() -> order.add("earlier"));
                    loop.executeFirst(() -> order.add("urgent"));
                })
                .get();
        CompletableFuture.runAsync(() -> {}, loop).get();

        assertThat(order).containsExactly("ordinary", "urgent", "earlier");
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

    @Test
    void chainsOfSlowTimersAndOfTasksLeaveEachOtherTurns() throws Exception {
        CountDownLatch timers = new CountDownLatch(20);
        CountDownLatch tasks = new CountDownLatch(20);
        loop.execute(() -> {
            loop.schedule(0, () -> failure.complete(new AssertionError("cancelled")))
                    .cancel();
            chainSlowly(task -> loop.schedule(0, task), timers);
            chainSlowly(loop, tasks);
        });

        timers.await();
        tasks.await();
        assertThat(failure).isNotDone();
    }

    @Test
    void namesWhatHoldsIt() throws Exception {
        Set<String> names = ConcurrentHashMap.newKeySet();
        CompletableFuture<Void> allSeen = new CompletableFuture<>();
        loop.onLongHold((name, _) -> {
            names.add(name);
            if (names.containsAll(List.of("SystemLoopTest", "DAYS", Holds.COLLECTOR))) {
                allSeen.complete(null);
            }
        });

        loop.execute(() -> {
            loop.every(10, SystemLoopTest::hold);
            loop.every(10, () -> {
                loop.nameTaskAfter(TimeUnit.DAYS);
                hold();
            });
            System.gc();
            hold();
        });

        allSeen.get();
        assertThat(failure).isNotDone();
    }

    private static void chainSlowly(Executor next, CountDownLatch runs) {
        next.execute(() -> {
            hold();
            runs.countDown();
            chainSlowly(next, runs);
        });
    }

    private static void hold() {
        for (long end = System.nanoTime() + 2_000_000; System.nanoTime() < end; ) {
            Thread.onSpinWait();
        }
    }

    private void chainUntil(CompletableFuture<Void> done) {
        if (!done.isDone()) {
            loop.execute(() -> chainUntil(done));
        }
    }
}
