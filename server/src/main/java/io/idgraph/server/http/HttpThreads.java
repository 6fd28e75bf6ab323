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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Says which thread serves a request. Every connection belongs to one loop, and starts on an HTTP thread.
 * One that makes small lookups or writes
 * moves to its loop, which saves waking a thread twice for each. It moves back for anything that could hold the
 * loop for long.
 *
 * <p>A connection whose requests mostly take the {@link StraightPath} waits for them on the lookup thread. That does nothing
 * else, so a lookup never waits behind a write, or for a lock whose holder has lost its core.
 */
final class HttpThreads implements AutoCloseable {
    /** Parsing is about a third of an event's cost, and one loop does the rest, so more threads would only idle. */
    private static final int THREADS_FOR_ONE_LOOP = 2;

    /** A lookup costs less the busier its thread is, but one thread could not keep up with four loops. */
    private static final int LOOPS_PER_LOOKUP_THREAD = 2;

    private static final long PULSE_MILLIS = 100;

    /** A thread that also served would take only 16 new connections each time round its hundreds of busy ones. */
    private final EventLoopGroup acceptor =
            new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("accept"), Transport.BEST.ioHandlers());

    /** Requests are timed by the loops' clock, since {@link System#nanoTime} stops while the machine is suspended. */
    final SystemLoop clock;

    final Standstills standstills;
    private final Future<?> pulse;
    private final EventLoopGroup group;
    private final List<EventLoopGroup> lookupThreads = new ArrayList<>();
    private final Map<EventExecutor, HttpWorker> workers = new HashMap<>();
    private final List<HttpWorker> forLookups;
    private final List<Crew> crews = new ArrayList<>();
    private final AtomicInteger connectionsDealt = new AtomicInteger();
    private final AtomicInteger writersDealt = new AtomicInteger();

    /** The threads that serve one loop's connections. */
    private static final class Crew {
        final HttpWorker onLoop;
        final HttpWorker forBodies;
        final Future<?> pulse;
        volatile long loopSeenNanos = System.nanoTime();

        Crew(SystemLoop loop, HttpWorker onLoop, HttpWorker forBodies) {
            this.onLoop = onLoop;
            this.forBodies = forBodies;
            pulse = loop.eventLoop()
                    .scheduleWithFixedDelay(() -> loopSeenNanos = System.nanoTime(), 0, PULSE_MILLIS, MILLISECONDS);
        }

        long loopStillMillis() {
            return NANOSECONDS.toMillis(System.nanoTime() - loopSeenNanos);
        }
    }

    HttpThreads(List<SystemLoop> loops, HttpLimits limits) {
        clock = loops.getFirst();
        standstills = new Standstills(clock::millis);
        pulse = acceptor.scheduleWithFixedDelay(standstills::pulse, 0, Standstills.PULSE_MILLIS, MILLISECONDS);
        int count = Math.clamp(
                Runtime.getRuntime().availableProcessors() / 2, 1, Math.max(THREADS_FOR_ONE_LOOP, loops.size()));
        group = new MultiThreadIoEventLoopGroup(count, new DefaultThreadFactory("http"), Transport.BEST.ioHandlers());
        group.forEach(thread -> workers.put(thread, new HttpWorker((EventLoop) thread, loops, limits, null)));
        forLookups = Stream.generate(() -> startLookupThread(loops, limits))
                .limit(Math.ceilDiv(loops.size(), LOOPS_PER_LOOKUP_THREAD))
                .toList();
        for (SystemLoop loop : loops) {
            crews.add(new Crew(loop, new HttpWorker(loop.eventLoop(), loops, limits, null), workerOf(group.next())));
        }
    }

    private HttpWorker startLookupThread(List<SystemLoop> loops, HttpLimits limits) {
        var pace = new PollPace(PacedSockets.CLOCK.nanoTime());
        var lookups = new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory("lookup"),
                thread -> new PacedSockets(Transport.BEST.ioHandlers().newHandler(thread), pace));
        lookupThreads.add(lookups);
        lookups.execute(TimeSlice::shorten);
        // On a single core, a flood of lookups would stop the writes.
        if (Runtime.getRuntime().availableProcessors() > 1) {
            lookups.execute(TimeSlice::raisePriority);
        }
        return new HttpWorker(lookups.next(), loops, limits, pace);
    }

    /** Of the loop that has been still for longest. */
    long loopStillMillis() {
        return crews.stream().mapToLong(Crew::loopStillMillis).max().orElseThrow();
    }

    int numberConnection() {
        return connectionsDealt.getAndIncrement();
    }

    int loopForConnection(int number) {
        return Math.floorMod(number, crews.size());
    }

    int loopForWriter() {
        return Math.floorMod(writersDealt.getAndIncrement(), crews.size());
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

    /** Not by its loop, since three loops cannot be shared evenly between two threads. */
    HttpWorker forLookups(int connectionNumber) {
        return forLookups.get(Math.floorMod(connectionNumber, forLookups.size()));
    }

    Stream<HttpWorker> all() {
        return Stream.concat(
                        Stream.concat(crews.stream().map(crew -> crew.onLoop), forLookups.stream()),
                        workers.values().stream())
                .distinct();
    }

    HttpWorker choose(HttpWorker current, int loop, RequestHead head, Application.Work work) {
        Crew crew = crews.get(loop);
        if (head.hasSmallBody() && work != Application.Work.OTHER) {
            // A request's timers are on its thread, so on a loop that stands still it would pass its time limit.
            if (current.equals(crew.onLoop) || crew.loopStillMillis() < 2 * PULSE_MILLIS) {
                return crew.onLoop;
            }
        }
        if (work == Application.Work.EVENTS && crews.size() > 1) {
            return crew.forBodies;
        }
        return workers.containsValue(current) ? current : workerOf(group.next());
    }

    @Override
    public void close() {
        pulse.cancel(false);
        crews.forEach(crew -> crew.pulse.cancel(false));
        acceptor.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
        group.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
        lookupThreads.forEach(thread -> thread.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly());
    }
}
