package io.idgraph.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.idgraph.platform.system.SystemLoop;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * What the connections of one thread share. One sweep checks all their deadlines, and its count serves as their clock.
 * So a request sets no timer, and a pause of the whole process is not held against the clients.
 */
final class HttpWorker {
    private static final int SWEEPS_PER_STALL = 10;

    private final EventLoop thread;
    private final LoopBridge bridge;
    private final Set<HttpConnection> connections = new HashSet<>();
    private long millis;

    HttpWorker(EventLoop thread, SystemLoop loop, HttpLimits limits) {
        this.thread = thread;
        bridge = new LoopBridge(thread, loop, thread.equals(loop.eventLoop()));
        long period = limits.stallMillis() / SWEEPS_PER_STALL;
        thread.scheduleWithFixedDelay(() -> sweep(period), period, period, MILLISECONDS);
    }

    LoopBridge bridge() {
        return bridge;
    }

    long millis() {
        return millis;
    }

    /** Takes over another thread's channel. Completes on this thread, even if the channel has closed meanwhile. */
    CompletableFuture<Void> adopt(Channel channel) {
        var adopted = new CompletableFuture<Void>();
        channel.deregister().addListener(_ -> thread.register(channel).addListener(_ -> adopted.complete(null)));
        return adopted;
    }

    void add(HttpConnection connection) {
        connections.add(connection);
    }

    void remove(HttpConnection connection) {
        connections.remove(connection);
    }

    private void sweep(long period) {
        millis += period;
        List<HttpConnection> late = connections.stream()
                .filter(connection -> connection.isLate(millis))
                .toList();
        late.forEach(HttpConnection::expire);
    }
}
