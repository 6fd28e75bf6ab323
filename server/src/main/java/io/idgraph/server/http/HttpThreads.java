package io.idgraph.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.idgraph.platform.system.SystemLoop;
import io.idgraph.platform.system.TimeSlice;
import io.idgraph.platform.system.Transport;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/**
 * Says which thread serves a request. Every connection starts on an HTTP thread. One that makes small lookups or writes
 * moves to the node's loop, which saves waking a thread twice for each. It moves back for anything that could hold the
 * loop for long.
 *
 * <p>A connection whose requests mostly take the {@link StraightPath} waits for them on the lookup thread. That does nothing
 * else, so a lookup never waits behind a write, or for a lock whose holder has lost its core.
 */
final class HttpThreads implements AutoCloseable {
    /** Parsing is about a third of an event's cost, and one loop does the rest, so more threads would only idle. */
    private static final int THREADS_MAX = 2;

    private static final long PULSE_MILLIS = 100;

    /** A thread that also served would take only 16 new connections each time round its hundreds of busy ones. */
    private final EventLoopGroup acceptor =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("accept"), Transport.BEST.ioHandlers());

    private final PollPace pace = new PollPace(PacedSockets.CLOCK.nanoTime());
    private final EventLoopGroup lookups = new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("lookup"),
            thread -> new PacedSockets(Transport.BEST.ioHandlers().newHandler(thread), pace));

    private final EventLoopGroup group;
    private final Map<EventExecutor, HttpWorker> workers = new HashMap<>();
    private final HttpWorker onLoop;
    private final HttpWorker forLookups;
    private final Future<?> pulse;
    private volatile long loopSeenNanos = System.nanoTime();

    HttpThreads(SystemLoop loop, HttpLimits limits) {
        int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, THREADS_MAX);
        group = new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory("http"), Transport.BEST.ioHandlers());
        group.forEach(thread -> workers.put(thread, new HttpWorker((EventLoop) thread, loop, limits, null)));
        onLoop = new HttpWorker(loop.eventLoop(), loop, limits, null);
        forLookups = new HttpWorker(lookups.next(), loop, limits, pace);
        lookups.execute(TimeSlice::shorten);
        pulse = loop.eventLoop()
                .scheduleWithFixedDelay(() -> loopSeenNanos = System.nanoTime(), 0, PULSE_MILLIS, MILLISECONDS);
    }

    long loopStillMillis() {
        return NANOSECONDS.toMillis(System.nanoTime() - loopSeenNanos);
    }

    EventLoopGroup acceptor() {
        return acceptor;
    }

    EventLoopGroup group() {
        return group;
    }

    HttpWorker workerOf(EventLoop httpThread) {
        return Objects.requireNonNull(workers.get(httpThread));
    }

    HttpWorker forLookups() {
        return forLookups;
    }

    Stream<HttpWorker> all() {
        return Stream.concat(Stream.of(onLoop, forLookups), workers.values().stream());
    }

    HttpWorker choose(HttpWorker current, RequestHead head, Application.Work work) {
        if (head.hasSmallBody() && work != Application.Work.OTHER) {
            // A request's timers are on its thread, so on a loop that stands still it would pass its time limit.
            if (current.equals(onLoop) || loopStillMillis() < 2 * PULSE_MILLIS) {
                return onLoop;
            }
        }
        return current.equals(onLoop) || current.equals(forLookups) ? workerOf(group.next()) : current;
    }

    @Override
    public void close() {
        pulse.cancel(false);
        acceptor.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
        group.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
        lookups.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
    }
}
