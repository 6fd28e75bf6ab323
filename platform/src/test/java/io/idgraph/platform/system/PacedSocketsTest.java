package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The interval here is an hour, so a sleep that nothing ends fails the test. */
@Timeout(60)
class PacedSocketsTest {
    private static final long HOUR_NANOS = Duration.ofHours(1).toNanos();

    private final AtomicInteger polls = new AtomicInteger();
    private final PacedSockets sockets = new PacedSockets(new CountedPolls(), _ -> HOUR_NANOS);

    @Test
    void sleepsUntilATaskWakesIt() throws InterruptedException {
        Thread loop = Thread.ofPlatform().daemon().start(() -> sockets.run(new Loop(true, HOUR_NANOS)));
        while (loop.getState() != Thread.State.TIMED_WAITING) {
            assertThat(loop.join(Duration.ofMillis(1))).isFalse();
        }
        assertThat(polls).hasValue(0);

        sockets.wakeup();

        loop.join();
        assertThat(polls).hasValue(1);
    }

    @Test
    void sleepsNeitherPastATimerNorWhileTasksWait() {
        sockets.run(new Loop(true, 1_000));
        sockets.run(new Loop(false, HOUR_NANOS));

        assertThat(polls).hasValue(2);
    }

    private record Loop(boolean canBlock, long deadlineNanos) implements IoHandlerContext {
        @Override
        public long delayNanos(long now) {
            return deadlineNanos;
        }
    }

    private final class CountedPolls implements IoHandler {
        @Override
        public int run(IoHandlerContext context) {
            return polls.incrementAndGet();
        }

        @Override
        public IoRegistration register(IoHandle handle) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void wakeup() {}

        @Override
        public boolean isCompatible(Class<? extends IoHandle> type) {
            return false;
        }
    }
}
