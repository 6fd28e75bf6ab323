package io.idgraph.cluster.shard;

import io.idgraph.cluster.state.HomeOwnership;
import io.idgraph.cluster.state.HomeReplica;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One shard replica's part in purges: first its history is written again, and then its checkpoint and the node's log.
 * Its progress is not stored. A replica that has forgotten an order says so, and is given it again.
 */
public final class DiskPurges {
    private static final long CHECK_MILLIS = 500;

    /** The last position that the shard's log has said to purge through, and the last of which nothing is left. */
    public record Progress(long ordered, long done) {
        public static Progress read(ByteReader in) {
            return new Progress(in.varint(), in.varint());
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.varint(ordered).varint(done);
        }
    }

    private static final class Purge {
        long ordered;

        /** What is being worked on. It does not follow each new order, or steady erasures would never let it end. */
        long target;

        long done;

        /** A home that arrives brings results of its own. */
        long moves;

        boolean isScrubbing;

        boolean isUnmet() {
            return ordered > (isScrubbing ? target : done);
        }
    }

    private final Loop loop;
    private final Histories histories;
    private final IntFunction<@Nullable TenantReplica> tenants;
    private final Supplier<CompletableFuture<Void>> scrub;
    private final Int2LongMap restored = new Int2LongOpenHashMap();
    private final IntSet pursued = new IntOpenHashSet();
    private final Int2ObjectMap<Purge> byTenant = new Int2ObjectOpenHashMap<>();
    private boolean isClosed;

    /** The scrub writes a checkpoint that has no earlier results of mixed batches, and deletes the log before it. */
    DiskPurges(
            Loop loop,
            Histories histories,
            IntFunction<@Nullable TenantReplica> tenants,
            Supplier<CompletableFuture<Void>> scrub) {
        this.tenants = tenants;
        this.loop = loop;
        this.histories = histories;
        this.scrub = scrub;
    }

    /** The tenant's state here has no value that was erased up to this position. */
    void order(int tenant, long position) {
        Purge purge = byTenant.computeIfAbsent(tenant, _ -> new Purge());
        purge.ordered = Math.max(purge.ordered, position);
        histories.purge(tenant, position);
        if (pursued.add(tenant)) {
            pursue(tenant);
        }
    }

    /** Nobody asks a replica whose disk went back after its purge had ended. */
    private void pursue(int id) {
        loop.schedule(CHECK_MILLIS, () -> {
            TenantReplica tenant = isClosed ? null : tenants.apply(id);
            Progress progress = tenant == null ? null : advance(tenant);
            if (progress != null && progress.done() < progress.ordered()) {
                pursue(id);
            } else {
                pursued.remove(id);
            }
        });
    }

    /** Takes the next step, if the last has ended. */
    public Progress advance(TenantReplica tenant) {
        int id = tenant.ref().id();
        Purge purge = byTenant.computeIfAbsent(id, _ -> new Purge());
        HomeOwnership ownership = tenant.ownership();
        if (purge.moves != ownership.lastMove()) {
            long ordered = purge.ordered;
            purge = new Purge();
            purge.ordered = ordered;
            purge.moves = ownership.lastMove();
            byTenant.put(id, purge);
        }
        if (purge.target == purge.done) {
            purge.target = purge.ordered;
        }
        // A home that has left is kept, as it was, until its successor has it.
        if (purge.target > purge.done
                && !purge.isScrubbing
                && ownership.leaving() == null
                && histories.purge(id, purge.target)) {
            scrub(purge, ownership.active());
        }
        return new Progress(purge.ordered, purge.done);
    }

    /** For a tenant that has ended, about which nobody will ask. */
    void purgeAll(int tenant) {
        byTenant.remove(tenant);
        histories.purge(tenant, Long.MAX_VALUE);
        loop.schedule(CHECK_MILLIS, () -> {
            if (isClosed) {
                return;
            }
            if (histories.purge(tenant, Long.MAX_VALUE)) {
                Futures.detach(scrub.get());
            } else {
                purgeAll(tenant);
            }
        });
    }

    /** The orders that a checkpoint taken now does not meet. A disk may go back to it after the purge has ended. */
    void writeTo(ByteWriter out) {
        out.list(
                byTenant.int2ObjectEntrySet().stream()
                        .filter(each -> each.getValue().isUnmet())
                        .toList(),
                (each, to) -> to.varint(each.getIntKey()).varint(each.getValue().ordered));
    }

    void restore(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            restored.put(in.smallVarint(), in.varint());
        }
    }

    /** After any restoring. */
    void start() {
        restored.int2LongEntrySet().forEach(each -> order(each.getIntKey(), each.getLongValue()));
        restored.clear();
    }

    void close() {
        isClosed = true;
    }

    private void scrub(Purge purge, @Nullable HomeReplica home) {
        if (home != null) {
            home.receipts().keepResultsOffDisk();
        }
        purge.isScrubbing = true;
        Futures.onSuccess(scrub.get(), _ -> {
            purge.isScrubbing = false;
            purge.done = purge.target;
        });
    }
}
