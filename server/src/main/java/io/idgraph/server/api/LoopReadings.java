package io.idgraph.server.api;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongBinaryOperator;
import java.util.function.LongSupplier;

/** Values that only a loop may read. Each is read on every loop before a scrape, and shown as one for the node. */
final class LoopReadings {
    private final Map<Executor, List<Runnable>> readers = new ConcurrentHashMap<>();
    private final Map<String, Value> values = new ConcurrentHashMap<>();

    private record Value(List<AtomicLong> byLoop, LongBinaryOperator combine) implements LongSupplier {
        @Override
        public long getAsLong() {
            return byLoop.stream().mapToLong(AtomicLong::get).reduce(combine).orElse(0);
        }
    }

    /** Gives one loop's place for its readings. The first loop to name a metric is asked to register it. */
    AtomicLong add(String name, LongBinaryOperator combine, Consumer<LongSupplier> register) {
        var reading = new AtomicLong();
        values.computeIfAbsent(name, _ -> {
                    var value = new Value(new CopyOnWriteArrayList<>(), combine);
                    register.accept(value);
                    return value;
                })
                .byLoop()
                .add(reading);
        return reading;
    }

    void addReader(Executor loop, Runnable reader) {
        readers.computeIfAbsent(loop, _ -> new CopyOnWriteArrayList<>()).add(reader);
    }

    CompletableFuture<Void> read() {
        return CompletableFuture.allOf(readers.entrySet().stream()
                .map(loop -> CompletableFuture.runAsync(() -> loop.getValue().forEach(Runnable::run), loop.getKey()))
                .toArray(CompletableFuture<?>[]::new));
    }
}
