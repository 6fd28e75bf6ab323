package io.idgraph.cluster.slice;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * For a step of an epoch that several nodes can take, so that a tenant does not go at the pace of its slowest machine. A
 * node that fails, or takes three times as long as usual, is passed over for a while. That also bounds the work done twice.
 */
public final class Hedging {
    private static final long PATIENCE_MILLIS_MAX = 400;
    private static final long SHUN_MILLIS = 3_000;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final int TIMES_USUAL = 3;
    private static final int ANSWERS_AVERAGED = 8;

    private final Loop loop;
    private final long patienceMillisMin;
    private final Set<String> shunned = new HashSet<>();
    private long usualNanos = PATIENCE_MILLIS_MAX * NANOS_PER_MILLI / TIMES_USUAL;

    public Hedging(Loop loop, long patienceMillisMin) {
        this.loop = loop;
        this.patienceMillisMin = patienceMillisMin;
    }

    public boolean shuns(String node) {
        return shunned.contains(node);
    }

    /** The first answer of the nodes, which are asked in turn as each fails or is late. Only the last resort's failure counts. */
    public <T> CompletableFuture<T> ask(
            List<String> nodes,
            Function<String, CompletableFuture<T>> call,
            Supplier<CompletableFuture<T>> lastResort) {
        var result = new CompletableFuture<T>();
        askFirstOf(nodes, call, lastResort, result);
        return result;
    }

    private <T> void askFirstOf(
            List<String> nodes,
            Function<String, CompletableFuture<T>> call,
            Supplier<CompletableFuture<T>> lastResort,
            CompletableFuture<T> result) {
        if (nodes.isEmpty()) {
            Futures.forward(Futures.attempt(lastResort), result);
            return;
        }
        String node = nodes.getFirst();
        Runnable askNext = () -> askFirstOf(nodes.subList(1, nodes.size()), call, lastResort, result);
        if (shuns(node)) {
            askNext.run();
            return;
        }
        var inTime = new CompletableFuture<Boolean>();
        Futures.onSuccess(inTime, isSo -> {
            if (!isSo && !result.isDone()) {
                shun(node);
                askNext.run();
            }
        });
        long askedAt = loop.nanoTime();
        Loop.Timer patience = loop.schedule(patienceMillis(), () -> inTime.complete(false));
        Futures.whenDone(call.apply(node), (answer, thrown) -> {
            patience.cancel();
            inTime.complete(thrown == null);
            if (thrown == null && !result.isDone()) {
                usualNanos += (loop.nanoTime() - askedAt - usualNanos) / ANSWERS_AVERAGED;
                result.complete(answer);
            }
        });
    }

    private long patienceMillis() {
        return Math.clamp(TIMES_USUAL * usualNanos / NANOS_PER_MILLI, patienceMillisMin, PATIENCE_MILLIS_MAX);
    }

    private void shun(String node) {
        if (shunned.add(node)) {
            loop.schedule(SHUN_MILLIS, () -> shunned.remove(node));
        }
    }
}
