package io.idgraph.cluster.slice;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * For a step of an epoch that several nodes can take, so that a tenant does not go at the pace of its slowest machine. When
 * one fails, or takes three times as long as usual, the next is asked too. One that is overtaken comes last for a while.
 */
public final class Hedging {
    private static final long PATIENCE_MILLIS_MAX = 400;
    private static final long SHUN_MILLIS = 3_000;
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final int TIMES_USUAL = 3;
    private static final int STEPS_PER_USUAL = 8;

    private final Loop loop;
    private final long patienceMillisMin;
    private final Map<String, Long> shunnedUntil = new HashMap<>();
    private long usualNanos = PATIENCE_MILLIS_MAX * NANOS_PER_MILLI / TIMES_USUAL;

    public Hedging(Loop loop, long patienceMillisMin) {
        this.loop = loop;
        this.patienceMillisMin = patienceMillisMin;
    }

    public boolean shuns(String node) {
        return shunnedUntil.getOrDefault(node, Long.MIN_VALUE) > loop.millis();
    }

    /** The first answer. Only the last resort's failure counts. */
    public <T> CompletableFuture<T> ask(
            List<String> nodes,
            Function<String, CompletableFuture<T>> call,
            Supplier<CompletableFuture<T>> lastResort) {
        List<String> inOrder = new ArrayList<>(nodes);
        inOrder.sort(Comparator.comparing(this::shuns));
        var race = new Race<>(inOrder, call, lastResort);
        race.ask(0);
        return race.result;
    }

    private long patienceMillis() {
        return Math.clamp(TIMES_USUAL * usualNanos / NANOS_PER_MILLI, patienceMillisMin, PATIENCE_MILLIS_MAX);
    }

    /** It tends to the median. A mean would follow the slow machine, until that was no longer late. */
    private void noteAnswerAfter(long nanos) {
        usualNanos += Long.signum(nanos - usualNanos) * (1 + usualNanos / STEPS_PER_USUAL);
    }

    private final class Race<T> {
        final CompletableFuture<T> result = new CompletableFuture<>();
        private final List<String> nodes;
        private final Function<String, CompletableFuture<T>> call;
        private final Supplier<CompletableFuture<T>> lastResort;
        private final List<String> silent = new ArrayList<>();
        private int asked;

        Race(
                List<String> nodes,
                Function<String, CompletableFuture<T>> call,
                Supplier<CompletableFuture<T>> lastResort) {
            this.nodes = nodes;
            this.call = call;
            this.lastResort = lastResort;
        }

        void ask(int place) {
            if (place < asked || result.isDone()) {
                return;
            }
            asked++;
            if (place == nodes.size()) {
                Futures.whenDone(Futures.attempt(lastResort), (answer, thrown) -> {
                    if (thrown == null) {
                        finish(place, answer);
                    } else {
                        result.completeExceptionally(thrown);
                    }
                });
                return;
            }
            String node = nodes.get(place);
            silent.add(node);
            long askedAt = loop.nanoTime();
            Loop.Timer patience = loop.schedule(patienceMillis(), () -> ask(place + 1));
            Futures.whenDone(call.apply(node), (answer, thrown) -> {
                patience.cancel();
                if (thrown != null) {
                    silent.remove(node);
                    ask(place + 1);
                } else if (!result.isDone()) {
                    noteAnswerAfter(loop.nanoTime() - askedAt);
                    shunnedUntil.remove(node);
                    finish(place, answer);
                }
            });
        }

        private void finish(int winner, T answer) {
            if (!result.isDone()) {
                silent.retainAll(nodes.subList(0, winner));
                silent.forEach(node -> shunnedUntil.put(node, loop.millis() + SHUN_MILLIS));
                result.complete(answer);
            }
        }
    }
}
