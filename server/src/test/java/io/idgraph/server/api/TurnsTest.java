package io.idgraph.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.idgraph.server.http.HttpError;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private long now;
    private final Turns turns = new Turns(2, () -> now, timers::add);

    @Test
    void anAccountWaitsOnlyForItsOwnWork() {
        Turns.Turn first = turns.begin("a", 2);
        assertThat(turns.isFree("a")).isFalse();
        assertThat(turns.isFree("b")).isTrue();
        CompletableFuture<Turns.Turn> second = turns.await("a", 5);
        CompletableFuture<Turns.Turn> third = turns.await("a", 1);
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
        CompletableFuture<Turns.Turn> next = turns.await("a", 1);
        passPeriod();
        assertThat(next).isNotDone();
        passPeriod();
        assertThat(next).isCompleted();
        assertThat(turns.isFree("a")).isTrue();
    }

    @Test
    void whatHasWaitedTooLongIsRefused() {
        for (int i = 0; i < 100; i++) {
            turns.await("a", 2);
        }
        CompletableFuture<Turns.Turn> last = turns.await("a", 2);
        while (now <= Turns.WAIT_MILLIS_MAX) {
            assertThat(last).isNotDone();
            passPeriod();
        }
        assertThat(((HttpError) last.exceptionNow()).toResponse().status().code())
                .isEqualTo(429);
    }

    private void passPeriod() {
        now += Turns.PERIOD_MILLIS;
        List<Runnable> due = List.copyOf(timers);
        timers.clear();
        due.forEach(Runnable::run);
    }
}
