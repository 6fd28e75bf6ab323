package io.idgraph.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.idgraph.platform.system.SystemLoop;
import io.idgraph.wire.ByteWriter;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What the connections of one thread share. One sweep checks all their deadlines, and its count serves as their clock.
 * So a request sets no timer, and a pause of the whole process is not held against the clients.
 */
final class HttpWorker {
    private static final int SWEEPS_PER_STALL = 10;
    /** They take no lease and no turn. So they must be too few to matter to a tenant's share, or to keep newcomers out. */
    private static final int CONNECTIONS_PER_LOOKUP_ON_LOOP = 48;

    private final EventLoop thread;
    private final List<LoopBridge> bridges;
    private final Set<HttpConnection> connections = new HashSet<>();
    private final FairQueue queue;
    private final @Nullable PollPace pace;
    private final ByteWriter scratch = new ByteWriter();
    private final byte[] smallBody = new byte[RequestHead.SMALL_BODY_BYTES];
    private final AtomicLong shortcuts = new AtomicLong();
    private final AtomicInteger openLookups = new AtomicInteger();
    private final AtomicInteger awaitingLoop = new AtomicInteger();
    private final int awaitingLoopMax;
    private final Queue<Runnable> flushes = new ArrayDeque<>();
    private final Runnable flushAll = this::flushAll;
    private final RefusalPace refusals = new RefusalPace(System.nanoTime());
    private long millis;

    HttpWorker(EventLoop thread, List<SystemLoop> loops, HttpLimits limits, @Nullable PollPace pace) {
        this.pace = pace;
        awaitingLoopMax = limits.connections() / CONNECTIONS_PER_LOOKUP_ON_LOOP;
        this.thread = thread;
        bridges = loops.stream()
                .map(loop -> new LoopBridge(
                        thread, pace == null ? loop : loop::executeFirst, thread.equals(loop.eventLoop())))
                .toList();
        // Netty polls the sockets before it next looks at its timers.
        queue = new FairQueue(loops.getFirst()::nanoTime, task -> thread.schedule(task, 0, MILLISECONDS));
        long period = limits.stallMillis() / SWEEPS_PER_STALL;
        thread.scheduleWithFixedDelay(() -> sweep(period), period, period, MILLISECONDS);
    }

    LoopBridge bridge(int loop) {
        return bridges.get(loop);
    }

    FairQueue queue() {
        return queue;
    }

    /** Empty, and valid until the caller returns. */
    ByteWriter scratch() {
        scratch.resize(0);
        return scratch;
    }

    /** Valid until the caller returns. */
    byte[] smallBody() {
        return smallBody;
    }

    void countShortcut() {
        shortcuts.setOpaque(shortcuts.getPlain() + 1);
    }

    boolean mayAwaitLoop() {
        return awaitingLoop.get() < awaitingLoopMax;
    }

    /** Any thread. */
    void countAwaitingLoop(int change) {
        awaitingLoop.addAndGet(change);
    }

    void countOpenLookups(int change) {
        openLookups.addAndGet(change);
    }

    /** Its {@link WaitingLookup}s. Any thread. */
    int openLookups() {
        return openLookups.get();
    }

    boolean isForLookups() {
        return pace != null;
    }

    /** See {@link PollPace#count}. */
    void countRun(PollPace.Connection connection, int requests, int depth, long waitedNanos) {
        if (pace != null) {
            pace.count(connection, requests, depth, waitedNanos);
        }
    }

    /** The requests that it has answered without a lease. Any thread. */
    long shortcuts() {
        return shortcuts.get();
    }

    long refusalDelayNanos(Request request) {
        return refusals.delayNanos(request.declaredLength(), System.nanoTime());
    }

    /** Answers that are sent in a row wake a client once, and their requests are served from warm caches. */
    void flushSoon(Runnable flush) {
        flushes.add(flush);
        if (flushes.size() == 1) {
            thread.execute(flushAll);
        }
    }

    long millis() {
        return millis;
    }

    /**
     * Takes over another thread's channel, once that has finished its present task. Then runs the task on this thread,
     * even if the channel has closed meanwhile.
     */
    void adopt(Channel channel, Runnable then) {
        channel.deregister().addListener(_ -> thread.register(channel).addListener(_ -> then.run()));
    }

    void add(HttpConnection connection) {
        connections.add(connection);
    }

    void remove(HttpConnection connection) {
        connections.remove(connection);
    }

    private void flushAll() {
        for (Runnable flush = flushes.poll(); flush != null; flush = flushes.poll()) {
            flush.run();
        }
        if (isForLookups()) {
            queue.endRow();
        }
    }

    private void sweep(long period) {
        millis += period;
        List<HttpConnection> late = connections.stream()
                .filter(connection -> connection.isLate(millis))
                .toList();
        late.forEach(HttpConnection::expire);
    }
}
