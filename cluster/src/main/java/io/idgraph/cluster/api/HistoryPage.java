package io.idgraph.cluster.api;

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
    private @Nullable List<T> unpacked;

    /** There are no entries exactly if there are no bytes. */
    public HistoryPage(long packedBytes, Supplier<List<T>> unpack, LongUnaryOperator digests) {
        this.digests = digests;
        this.packedBytes = packedBytes;
        this.unpack = unpack;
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
            unpacked = unpack.get();
        }
        return unpacked;
    }
}
