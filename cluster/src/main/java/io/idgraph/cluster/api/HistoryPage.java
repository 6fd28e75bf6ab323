package io.idgraph.cluster.api;

import io.idgraph.cluster.history.FeedPage;
import io.idgraph.cluster.history.HistoryRecord;
import io.idgraph.cluster.history.HistoryRequest;
import io.idgraph.graph.result.Change;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.table.Keys;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.AbstractList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Entries of a log, or changes. They are unpacked by whoever first looks at one, which should not be the loop. */
public final class HistoryPage<T> extends AbstractList<T> {
    private final long packedBytes;
    private final Supplier<List<T>> unpack;
    private final LongUnaryOperator digests;
    private final LongUnaryOperator asOf;
    private @Nullable List<T> unpacked;

    /** There are no entries exactly if there are no bytes. */
    public HistoryPage(long packedBytes, Supplier<List<T>> unpack, LongUnaryOperator digests, LongUnaryOperator asOf) {
        this.asOf = asOf;
        this.digests = digests;
        this.packedBytes = packedBytes;
        this.unpack = unpack;
    }

    /** The first changes after a position. It is empty also if the records reach past that and yet hold no later change. */
    public static HistoryPage<Change> ofChanges(FeedPage page, long seed, long after, int limit) {
        var packed = new ByteWriter(page.contentBytes());
        for (HistoryRecord record : page.records()) {
            ByteReader content = record.content();
            packed.raw(content.array(), content.position(), content.remaining());
        }
        byte[] selected = Changes.select(packed.array(), after, limit);
        return new HistoryPage<>(
                selected.length,
                () -> Changes.decode(new Keys(seed), selected),
                position -> page.digestAt(HistoryRequest.Feed.CHANGES, position),
                page::asOf);
    }

    /** See {@link FeedPage#asOf}. Any thread. */
    public long asOf(long reached) {
        return asOf.applyAsLong(reached);
    }

    /** The feed's digest at the position that the page follows, or at that of an entry. Any thread. */
    public long digestAt(long position) {
        return digests.applyAsLong(position);
    }

    public long packedBytes() {
        return packedBytes;
    }

    @Override
    public boolean isEmpty() {
        return packedBytes == 0;
    }

    @Override
    public T get(int index) {
        return entries().get(index);
    }

    @Override
    public int size() {
        return entries().size();
    }

    private List<T> entries() {
        if (unpacked == null) {
            unpacked = isEmpty() ? List.of() : unpack.get();
        }
        return unpacked;
    }
}
