package io.idgraph.cluster.admission;

import io.idgraph.platform.Loop;
import io.idgraph.rpc.Failure;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.ServiceException;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.concurrent.CompletableFuture;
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

    /** A longer reply outlives collections on each node that it passes, and so makes them long. */
    private static final int LONG_REPLY_BYTES = 1 << 20;

    private static final int NANOS_PER_BYTE_BEYOND = 20;

    /** A tenant may be this far behind, so that one who reads now and then is never put off. */
    private static final long CREDIT_NANOS = 20 * NANOS_PER_MILLI;

    /** No read takes longer. Cold code or a pause of the whole process is not the tenant's doing. */
    private static final long READ_NANOS_MAX = 50 * NANOS_PER_MILLI;

    /** A gateway asks again for only two seconds. */
    private static final long REST_NANOS_MAX = 1_000 * NANOS_PER_MILLI;

    /** Many tenants can each begin within their credit, so the node as a whole rests too. */
    private static final int NODE_REST_PER_WORK = 2;

    private static final long NODE_CREDIT_NANOS = 200 * NANOS_PER_MILLI;

    private final Loop loop;
    private final Int2LongOpenHashMap restsUntil = new Int2LongOpenHashMap();

    private long nodeRestsUntil;

    public ReadMeter(Loop loop) {
        this.loop = loop;
    }

    /** Throws if the tenant must rest first. Its gateway then asks again. */
    public ByteWriter run(int tenant, Supplier<ByteWriter> read) {
        requireRested(tenant);
        long began = loop.nanoTime();
        int bytes = 0;
        try {
            ByteWriter reply = read.get();
            bytes = reply.size();
            return reply;
        } finally {
            charge(tenant, nanosSince(began) + nanosFor(bytes) - FREE_NANOS);
        }
    }

    /** The same for a read that may end off the loop. Its bytes are paid for then. */
    public CompletableFuture<ByteWriter> runWithDisk(int tenant, Supplier<CompletableFuture<ByteWriter>> read) {
        requireRested(tenant);
        long began = loop.nanoTime();
        CompletableFuture<ByteWriter> reply = read.get();
        long nanos = nanosSince(began);
        return reply.thenApply(bytes -> {
            charge(tenant, nanos + nanosFor(bytes.size()) - FREE_NANOS);
            return bytes;
        });
    }

    /** For a read that is as good later, and of which a tenant can have only a few. */
    public CompletableFuture<ByteWriter> runAfterRest(int tenant, Supplier<ByteWriter> read) {
        long left = restLeftNanos(tenant);
        return left > 0
                ? Futures.sleep(loop, Math.ceilDiv(left, NANOS_PER_MILLI)).thenCompose(_ -> runAfterRest(tenant, read))
                : CompletableFuture.completedFuture(run(tenant, read));
    }

    private long nanosSince(long began) {
        return Math.min(READ_NANOS_MAX, loop.nanoTime() - began);
    }

    private static long nanosFor(long replyBytes) {
        return NANOS_PER_BYTE * replyBytes + NANOS_PER_BYTE_BEYOND * Math.max(0, replyBytes - LONG_REPLY_BYTES);
    }

    private void requireRested(int tenant) {
        if (restLeftNanos(tenant) > 0) {
            throw new ServiceException(
                    Failure.OVERLOADED, "this tenant's long reads take more than its share of a node");
        }
    }

    private long restLeftNanos(int tenant) {
        return Math.max(restsUntil.get(tenant) - CREDIT_NANOS, nodeRestsUntil - NODE_CREDIT_NANOS) - loop.nanoTime();
    }

    private void charge(int tenant, long nanos) {
        if (nanos > 0) {
            long now = loop.nanoTime();
            nodeRestsUntil = Math.max(nodeRestsUntil, now) + Math.min(REST_NANOS_MAX, nanos * NODE_REST_PER_WORK);
            restsUntil.values().removeIf((long until) -> until <= now);
            long from = restsUntil.containsKey(tenant) ? restsUntil.remove(tenant) : now;
            restsUntil.put(tenant, from + Math.min(REST_NANOS_MAX, nanos * REST_PER_WORK * (1 + restsUntil.size())));
        }
    }
}
