package io.idgraph.cluster.gateway;

import io.idgraph.cluster.state.Publication;
import io.idgraph.control.api.TenantEntry;
import io.idgraph.platform.Loop;
import io.idgraph.rpc.Futures;
import io.idgraph.rpc.Method;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a spread tenant's newest view for this node's reads. One asked for before a read began is too old for it, so
 * reads share the next.
 */
final class SharedViews {
    /** More would cost the home's leader more than an early view is worth. */
    private static final int KEYS_MAX = 4_096;

    private final Loop loop;
    private final HomeRouter router;
    private final RoundPace pace;
    private final TenantEntry tenant;
    private @Nullable Publication known;
    private @Nullable Fetch next;
    private boolean fetching;

    SharedViews(Loop loop, HomeRouter router, RoundPace pace, TenantEntry tenant) {
        this.pace = pace;
        this.loop = loop;
        this.router = router;
        this.tenant = tenant;
    }

    /**
     * Gives null if the reader must ask the home itself.
     *
     * @param identifierKeys given if the read is only of these identifiers' profiles, and may do with an early view
     */
    CompletableFuture<@Nullable Publication> fetch(long @Nullable [] identifierKeys) {
        Fetch fetch = next != null ? next : new Fetch();
        next = fetch;
        int first = fetch.keys.size();
        if (identifierKeys == null || first + identifierKeys.length > KEYS_MAX) {
            fetch.mayBeEarly = false;
        } else {
            fetch.keys.addElements(first, identifierKeys);
        }
        int end = fetch.keys.size();
        pace.countReader();
        sendSoon();
        return fetch.reply.thenApply(reply -> reply.affectsAny(first, end) ? null : reply.view);
    }

    private void sendSoon() {
        if (!fetching && next != null) {
            fetching = true;
            pace.soon(this::send);
        }
    }

    private void send() {
        Fetch fetch = Objects.requireNonNull(next);
        next = null;
        // Half the time of a call, since a read may wait for the fetch before its own.
        long deadline = loop.millis() + Gateway.CALL_MILLIS_MAX / 2;
        CompletableFuture<Reply> reply = router.toLeader(tenant, Method.VIEW, (out, _) -> write(fetch, out), deadline)
                .thenApply(this::read);
        Futures.whenDone(reply, (_, _) -> {
            fetching = false;
            sendSoon();
        });
        Futures.forward(reply, fetch.reply);
    }

    private void write(Fetch fetch, ByteWriter out) {
        out.zigzag(Publication.placedEpochOf(known));
        out.optional(fetch.mayBeEarly ? fetch.keys.toLongArray() : null, SharedViews::writeKeys);
    }

    static void writeKeys(long[] keys, ByteWriter out) {
        out.varint(keys.length);
        for (long key : keys) {
            out.i64(key);
        }
    }

    private Reply read(ByteReader in) {
        known = in.optional(view -> Publication.read(view, known));
        return new Reply(known, BitSet.valueOf(in.blob()));
    }

    private static final class Fetch {
        final LongArrayList keys = new LongArrayList();
        final CompletableFuture<Reply> reply = new CompletableFuture<>();
        boolean mayBeEarly = true;
    }

    private record Reply(@Nullable Publication view, BitSet affected) {
        boolean affectsAny(int firstKey, int endKey) {
            int next = affected.nextSetBit(firstKey);
            return next >= 0 && next < endKey;
        }
    }
}
