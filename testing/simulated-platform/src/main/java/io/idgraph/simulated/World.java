package io.idgraph.simulated;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Machines, a network and time, all on the caller's thread. The same seed and the same calls give the same run.
 * Nothing happens outside the {@code run} methods.
 */
public final class World {
    static final long NANOS_PER_MILLI = 1_000_000;

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<String, Machine> machines = new LinkedHashMap<>();
    private final Map<String, SimulatedStore> stores = new LinkedHashMap<>();
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private FailureHandler failureHandler = (machine, failure) -> {
        throw new AssertionError("a task failed on " + machine.name() + " at " + millis() + " ms", failure);
    };
    private long nanos;
    private long eventsScheduled;
    private long traceHash;
    private @Nullable Machine current;

    public World(long seed) {
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(this);
    }

    /** The name is also the machine's node ID. */
    public Machine addMachine(String name) {
        Machine machine = new Machine(this, name);
        if (machines.putIfAbsent(name, machine) != null) {
            throw new IllegalArgumentException("there is already a machine named " + name);
        }
        return machine;
    }

    public Machine machine(String name) {
        Machine machine = find(name);
        if (machine == null) {
            throw new IllegalArgumentException("no machine is named " + name);
        }
        return machine;
    }

    public List<Machine> machines() {
        return new ArrayList<>(machines.values());
    }

    /** The machine whose task is running, if any. */
    public @Nullable Machine currentMachine() {
        return current == null ? null : current.first();
    }

    public SimulatedNetwork network() {
        return network;
    }

    /** Any URL names a store, which starts empty. */
    public SimulatedStore store(String url) {
        return stores.computeIfAbsent(url, _ -> new SimulatedStore(this));
    }

    public RandomGenerator random() {
        return random;
    }

    public boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    public <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** True time, which no machine can read. */
    public long nanos() {
        return nanos;
    }

    public long millis() {
        return nanos / NANOS_PER_MILLI;
    }

    /** Runs a task that belongs to no machine, such as a client or a fault. */
    public void schedule(long delayMillis, Runnable task) {
        at(nanos + delayMillis * NANOS_PER_MILLI, task);
    }

    public void runFor(long millis) {
        runUntil(() -> false, millis);
    }

    /** Checks the condition after every event, and returns whether it was met in time. */
    public boolean runUntil(BooleanSupplier condition, long limitMillis) {
        long deadline = nanos + limitMillis * NANOS_PER_MILLI;
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.nanos > deadline) {
                nanos = deadline;
                return false;
            }
            events.remove();
            nanos = next.nanos;
            trace(nanos);
            next.task.run();
        }
        return true;
    }

    /** Runs until the future is done, then joins it. */
    public <T> T await(CompletableFuture<T> future, long limitMillis) {
        if (!runUntil(future::isDone, limitMillis)) {
            throw new AssertionError("no result within " + limitMillis + " simulated ms");
        }
        return future.join();
    }

    /** Covers the time of every event and the bytes of every message and disk write so far. */
    public long traceHash() {
        return traceHash;
    }

    /** By default a task that throws ends the run with an {@link AssertionError}. */
    public void onTaskFailure(FailureHandler handler) {
        failureHandler = handler;
    }

    /** Told after the machine's process has been stopped. */
    public interface FailureHandler {
        void failed(Machine machine, RuntimeException failure);
    }

    @Nullable
    Machine find(String name) {
        return machines.get(name);
    }

    void at(long when, Runnable task) {
        events.add(new Event(Math.max(when, nanos), eventsScheduled++, task));
    }

    void runOn(Machine machine, Runnable task) {
        current = machine;
        try {
            task.run();
        } catch (RuntimeException failure) {
            machine.first().kill();
            failureHandler.failed(machine.first(), failure);
        } finally {
            current = null;
        }
    }

    void trace(long value) {
        traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * 0x9E3779B97F4A7C15L;
    }

    private record Event(long nanos, long order, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return nanos != other.nanos ? Long.compare(nanos, other.nanos) : Long.compare(order, other.order);
        }
    }
}
