package io.idgraph.server;

import io.idgraph.node.Node;
import io.idgraph.server.http.HttpListener;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a node out of service so that no client meets an error or waits for an election. Every step has a time limit. */
final class Drain {
    private static final Logger LOG = LoggerFactory.getLogger(Drain.class);

    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration QUIET = Duration.ofMillis(250);

    /** They take milliseconds, unless no peer can take over. */
    private static final Duration HANDOVERS = Duration.ofSeconds(1);

    /** For clients that watch {@code /readyz} or the routes to go elsewhere. */
    private static final Duration NOTICE = Duration.ofSeconds(2);

    /** Every call but an export is answered within this. */
    private static final Duration LAST_ANSWERS = Duration.ofSeconds(8);

    /** An export that another node serves may draw on this one's memory. Supervisors commonly allow 30 seconds in all. */
    private static final Duration EXPORTS = Duration.ofSeconds(25);

    private final List<NodeLoop> loops;
    private final HttpListener listener;
    private long requestsSeen;
    private long lastRequestNanos = System.nanoTime();

    Drain(List<NodeLoop> loops, HttpListener listener) {
        this.loops = loops;
        this.listener = listener;
    }

    /** @param delay how long to go on taking connections in any case, for a load balancer that checks seldom */
    void run(Duration delay) {
        LOG.info("Stopping: handing over leaderships and finishing requests");
        tellAll(Node::leave);
        await(delay, () -> false);
        await(HANDOVERS, () -> !holdsOnAny(Node::leadsAny));
        await(NOTICE.minus(delay), this::isQuiet);
        listener.stopAccepting();
        tellAll(Node::endWaits);
        long stoppedNanos = System.nanoTime();
        await(LAST_ANSWERS, () -> isQuiet() && listener.requestsInFlight() == 0);
        await(EXPORTS.minusNanos(System.nanoTime() - stoppedNanos), () -> !holdsOnAny(Node::holdsExports));
        await(QUIET, () -> listener.requestsInFlight() == 0); // An export's last line.
    }

    private boolean isQuiet() {
        long requests = listener.requestsEver();
        if (requests != requestsSeen) {
            requestsSeen = requests;
            lastRequestNanos = System.nanoTime();
        }
        return System.nanoTime() - lastRequestNanos >= QUIET.toNanos();
    }

    private void tellAll(Consumer<Node> order) {
        loops.forEach(loop -> loop.loop().execute(() -> order.accept(loop.node())));
    }

    private boolean holdsOnAny(Predicate<Node> condition) {
        return loops.stream()
                .anyMatch(loop -> CompletableFuture.supplyAsync(() -> condition.test(loop.node()), loop.loop())
                        .completeOnTimeout(true, QUIET.toMillis(), TimeUnit.MILLISECONDS)
                        .join());
    }

    private static void await(Duration limit, BooleanSupplier condition) {
        long end = System.nanoTime() + limit.toNanos();
        while (end - System.nanoTime() > 0 && !condition.getAsBoolean()) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
