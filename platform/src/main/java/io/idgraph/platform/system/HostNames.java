package io.idgraph.platform.system;

import io.idgraph.platform.Problem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Looks peers' names up, and falls back on the last answer, so that a cluster outlasts its name server. A stale address
 * does no harm, since the handshake shows who is there. Any thread.
 */
final class HostNames {
    /** A peer may have moved, so a fresh answer is worth a short wait. */
    private static final long FRESH_WITHIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private static final long SILENT_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A name that is no longer asked for may be a decommissioned node's. */
    private static final long REPORTED_NANOS = TimeUnit.MINUTES.toNanos(3);

    interface Resolver {
        InetAddress resolve(String name) throws UnknownHostException;
    }

    private final Resolver resolver;
    private final Map<String, Host> hosts = new ConcurrentSkipListMap<>();

    /** One lookup of a name, and what the ones before it gave. */
    private record Host(
            CompletableFuture<InetAddress> lookup,
            long askedAtNanos,
            @Nullable InetAddress lastKnown,
            boolean wasFailing) {
        @Nullable
        InetAddress known() {
            return lookup.isDone() && !lookup.isCompletedExceptionally() ? lookup.resultNow() : lastKnown;
        }

        boolean isFailing() {
            return lookup.isDone()
                    ? lookup.isCompletedExceptionally()
                    : wasFailing || System.nanoTime() - askedAtNanos > SILENT_NANOS;
        }
    }

    HostNames(Resolver resolver) {
        this.resolver = resolver;
    }

    /** Blocks, for long only if the name has never been resolved. */
    InetAddress resolve(String name) throws IOException {
        Host host = lookUp(name);
        InetAddress known = host.lastKnown();
        try {
            return known == null
                    ? host.lookup().get()
                    : host.lookup()
                            .get(host.askedAtNanos() + FRESH_WITHIN_NANOS - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException failure) {
            if (known == null) {
                throw new IOException(String.valueOf(failure.getCause()), failure);
            }
            return known;
        } catch (InterruptedException interrupted) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted", interrupted);
        }
    }

    /** For a peer that has called this node, and may have to be called back when the name server is down. */
    void remember(String name) {
        lookUp(name);
    }

    /** The names that were resolved once, and fail now. */
    List<Problem> problems() {
        List<String> failing = hosts.entrySet().stream()
                .filter(entry -> entry.getValue().isFailing()
                        && entry.getValue().lastKnown() != null
                        && System.nanoTime() - entry.getValue().askedAtNanos() < REPORTED_NANOS)
                .map(Map.Entry::getKey)
                .toList();
        return failing.isEmpty()
                ? List.of()
                : List.of(new Problem(
                        "name_lookup",
                        "it cannot look up " + String.join(", ", failing)
                                + ", and uses the last known addresses. Check the name server"));
    }

    private synchronized Host lookUp(String name) {
        Host before = hosts.get(name);
        if (before != null && !before.lookup().isDone()) {
            return before;
        }
        var lookup = new CompletableFuture<InetAddress>();
        var host = new Host(
                lookup,
                System.nanoTime(),
                before == null ? null : before.known(),
                before != null && before.isFailing());
        hosts.put(name, host);
        Thread.startVirtualThread(() -> {
            try {
                lookup.complete(resolver.resolve(name));
            } catch (UnknownHostException | RuntimeException failure) {
                lookup.completeExceptionally(failure);
            }
        });
        return host;
    }
}
