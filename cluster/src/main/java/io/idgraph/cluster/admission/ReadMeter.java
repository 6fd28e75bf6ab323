package io.idgraph.cluster.admission;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Keeps reads that can be long, such as of members, paths and history, to about a quarter of the loop. A tenant pays
 * for each with a rest, which is longer the more tenants are resting. The bytes of the reply count too, so the rests
 * also bound the memory of replies on their way.
 */
public final class ReadMeter {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final int REST_PER_WORK = 4;

    /** So little is no worse than a lookup. */
    private static final long FREE_NANOS = 50_000;

    /** For the copies that a reply takes on its way. */
    private static final int NANOS_PER_BYTE = 4;

    /** A tenant may be this far behind, so that one who reads now and then is never put off. */
    private static final long CREDIT_NANOS = 20 * NANOS_PER_MILLI;

    /** A pause of the whole process is not the tenant's doing. */
    private static final long REST_NANOS_MAX = 500 * NANOS_PER_MILLI;

    /** Many tenants can each begin within their credit, so the node as a whole rests too. */
    private static final int NODE_REST_PER_WORK = 2;

    private static final long NODE_CREDIT_NANOS = 200 * NANOS_PER_MILLI;

    /** Enough for a part from every slice that a tenant can have. */
    private static final int WAITING_MAX = 1_024;

    private static final long WAIT_MILLIS_MAX = 3_000;

    /** Reads that wait for the disk are not charged yet, so only their number bounds their memory. */
    private static final int IN_STEPS_MAX = 32;

    private static final int IN_STEPS_PER_TENANT_MAX = 4;

    private record Waiter(long until, CompletableFuture<Void> turn) {}

    private final Loop loop;
    private final Int2ObjectMap<Deque<Waiter>> waiting = new Int2ObjectOpenHashMap<>();
    private final Int2LongOpenHashMap restsUntil = new Int2LongOpenHashMap();

    private final IntList tenantsInSteps = new IntArrayList();

    private long nodeRestsUntil;

    public ReadMeter(Loop loop) {
        this.loop = loop;
    }

    /** Throws if the tenant must rest first. Its gateway then asks again. */
    public ByteWriter run(int tenant, Supplier<ByteWriter> read) {
        if (restLeftNanos(tenant) > 0) {
            throw overShare();
        }
        return runAdmitted(tenant, read);
    }

    /** The same for a read that waits for the disk. It is charged for what it hands to the executor. */
    public CompletableFuture<ByteWriter> runInSteps(
            int tenant, Function<Executor, CompletableFuture<ByteWriter>> read) {
        if (restLeftNanos(tenant) > 0
                || tenantsInSteps.size() >= IN_STEPS_MAX
                || Collections.frequency(tenantsInSteps, tenant) >= IN_STEPS_PER_TENANT_MAX) {
            throw overShare();
        }
        tenantsInSteps.add(tenant);
        var steps = new TimedSteps();
        return Futures.attempt(() -> read.apply(steps)).whenComplete((reply, _) -> {
            tenantsInSteps.rem(tenant);
            charge(tenant, steps.nanos, reply == null ? 0 : reply.size());
        });
    }

    private ByteWriter runAdmitted(int tenant, Supplier<ByteWriter> read) {
        long began = loop.nanoTime();
        int bytes = 0;
        try {
            ByteWriter reply = read.get();
            bytes = reply.size();
            return reply;
        } finally {
            charge(tenant, loop.nanoTime() - began, bytes);
        }
    }

    /** For a read that is as good later, and of which a tenant can have only a few. */
    public CompletableFuture<ByteWriter> runAfterRest(int tenant, Supplier<ByteWriter> read) {
        long left = restLeftNanos(tenant);
        return left > 0
                ? Futures.sleep(loop, Math.ceilDiv(left, NANOS_PER_MILLI)).thenCompose(_ -> runAfterRest(tenant, read))
                : CompletableFuture.completedFuture(run(tenant, read));
    }

    /**
     * Runs a read once the tenant has rested and the state is there, both at one moment. It is for the parts of a
     * spread tenant's read, which would never end if its first parts could have its later ones refused.
     */
    public <S> CompletableFuture<ByteWriter> runInTurn(
            int tenant, Supplier<CompletableFuture<S>> state, Function<S, ByteWriter> read) {
        return runInTurn(tenant, state, read, loop.millis() + WAIT_MILLIS_MAX);
    }

    /** All reads that wait for a state wake together, so each then needs a turn again. */
    private <S> CompletableFuture<ByteWriter> runInTurn(
            int tenant, Supplier<CompletableFuture<S>> state, Function<S, ByteWriter> read, long until) {
        return rest(tenant, until).thenCompose(_ -> {
            CompletableFuture<S> awaited = state.get();
            return awaited.isDone()
                    ? awaited.thenApply(ready -> runAdmitted(tenant, () -> read.apply(ready)))
                    : awaited.thenCompose(_ -> runInTurn(tenant, state, read, until));
        });
    }

    private CompletableFuture<Void> rest(int tenant, long until) {
        if (restLeftNanos(tenant) <= 0 && !waiting.containsKey(tenant)) {
            return CompletableFuture.completedFuture(null);
        }
        Deque<Waiter> line = waiting.computeIfAbsent(tenant, (int _) -> {
            loop.execute(() -> serve(tenant));
            return new ArrayDeque<>();
        });
        if (line.size() >= WAITING_MAX) {
            throw overShare();
        }
        line.add(new Waiter(until, new CompletableFuture<>()));
        return line.getLast().turn();
    }

    /** One at a time, so that each is charged before the next begins. */
    private void serve(int tenant) {
        Deque<Waiter> line = waiting.get(tenant);
        while (!line.isEmpty() && line.getFirst().until() <= loop.millis()) {
            line.removeFirst().turn().completeExceptionally(overShare());
        }
        if (!line.isEmpty() && restLeftNanos(tenant) <= 0) {
            line.removeFirst().turn().complete(null);
        }
        if (line.isEmpty()) {
            waiting.remove(tenant);
        } else {
            loop.schedule(Math.max(0, Math.ceilDiv(restLeftNanos(tenant), NANOS_PER_MILLI)), () -> serve(tenant));
        }
    }

    private static ServiceException overShare() {
        return new ServiceException(Failure.OVERLOADED, "this tenant's long reads take more than its share of a node");
    }

    private long restLeftNanos(int tenant) {
        return Math.max(restsUntil.get(tenant) - CREDIT_NANOS, nodeRestsUntil - NODE_CREDIT_NANOS) - loop.nanoTime();
    }

    private void charge(int tenant, long workNanos, int replyBytes) {
        long nanos = workNanos + (long) NANOS_PER_BYTE * replyBytes - FREE_NANOS;
        if (nanos > 0) {
            long now = loop.nanoTime();
            nodeRestsUntil = Math.max(nodeRestsUntil, now) + Math.min(REST_NANOS_MAX, nanos * NODE_REST_PER_WORK);
            restsUntil.values().removeIf((long until) -> until <= now);
            long from = restsUntil.containsKey(tenant) ? restsUntil.remove(tenant) : now;
            restsUntil.put(tenant, from + Math.min(REST_NANOS_MAX, nanos * REST_PER_WORK * (1 + restsUntil.size())));
        }
    }

    private final class TimedSteps implements Executor {
        private long nanos;

        @Override
        public void execute(Runnable step) {
            long began = loop.nanoTime();
            step.run();
            nanos += loop.nanoTime() - began;
        }
    }
}
