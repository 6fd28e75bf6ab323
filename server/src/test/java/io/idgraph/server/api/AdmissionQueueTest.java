package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.http.HttpError;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdmissionQueueTest {
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private long now;
    private final AdmissionQueue turns = new AdmissionQueue(2, 100, () -> now, timers::add);

    @Test
    void anAccountWaitsOnlyForItsOwnWork() {
        AdmissionQueue.Turn first = turns.begin("a", 2);
        assertThat(turns.isFree("a")).isFalse();
        assertThat(turns.isFree("b")).isTrue();
        CompletableFuture<AdmissionQueue.Turn> second = turns.await("a", 5, 2_000);
        CompletableFuture<AdmissionQueue.Turn> third = turns.await("a", 1, 2_000);
        assertThat(second).isNotDone();

        turns.end(first);
        assertThat(third).isNotDone();
        turns.end(second.resultNow());
        turns.end(third.resultNow());
        assertThat(turns.isFree("a")).isTrue();
    }

    @Test
    void workThatIsStuckStopsCounting() {
        turns.begin("a", 2);
        CompletableFuture<AdmissionQueue.Turn> next = turns.await("a", 1, 2_000);
        pass(80);
        assertThat(next).isNotDone();
        pass(20);
        assertThat(next).isCompleted();
        assertThat(turns.isFree("a")).isTrue();
    }

    @Test
    void whatHasWaitedTooLongIsRefused() {
        for (int i = 0; i < 100; i++) {
            turns.await("a", 2, 2_000);
        }
        CompletableFuture<AdmissionQueue.Turn> last = turns.await("a", 2, 2_000);
        CompletableFuture<AdmissionQueue.Turn> hurried = turns.await("a", 2, 50);
        pass(60);
        assertThat(hurried).isCompletedExceptionally();
        pass(1_940);
        assertThat(last).isNotDone();
        pass(20);
        assertThat(((HttpError) last.exceptionNow()).status()).isEqualTo(429);
    }

    private void pass(long millis) {
        for (long end = now + millis; now < end; ) {
            now += AdmissionQueue.CHECK_MILLIS;
            List<Runnable> due = List.copyOf(timers);
            timers.clear();
            due.forEach(Runnable::run);
        }
    }
}
