package io.idgraph.cluster.write.request;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The newest results of all requests on a node, for answering a request that is sent again. They lie in small pages
 * that are used again, so an idle tenant pins no memory and the garbage collector has little to trace or copy.
 */
public final class RecentResults {
    static final long NONE = -1;

    /** Most outcomes take one byte, so this outlasts an election at the highest rate that a node reaches. */
    private static final int KEPT_BYTES = 8 << 20;

    private static final int PAGE_BYTES = 128 << 10;

    /** Room for the outcomes that fill a page. Larger ones make it grow. */
    private static final int PAGE_CAPACITY = PAGE_BYTES + (16 << 10);

    /** By the key of their first byte. */
    private final NavigableMap<Long, ByteWriter> pages = new TreeMap<>();

    private ByteWriter newest = new ByteWriter();
    private long newestStart;

    public RecentResults() {
        pages.put(newestStart, newest);
    }

    /** Returns the key to find them by. */
    <R> long keep(@Nullable R result, BiConsumer<R, ByteWriter> write) {
        if (result == null) {
            return NONE;
        }
        if (newest.size() >= PAGE_BYTES) {
            turnPage();
        }
        long key = newestStart + newest.size();
        write.accept(result, newest);
        return key;
    }

    /** Keys rise, and all so far are below this one. */
    long nextKey() {
        return newestStart + newest.size();
    }

    /** Null once newer ones have taken their room. */
    <R> @Nullable R find(long key, Function<ByteReader, R> read) {
        Map.Entry<Long, ByteWriter> page = pages.floorEntry(key);
        if (page == null) {
            return null;
        }
        ByteReader in = page.getValue().reader();
        in.skip((int) (key - page.getKey()));
        return read.apply(in);
    }

    private void turnPage() {
        newestStart += newest.size();
        ByteWriter freed = null;
        while (pages.size() > 1 && newestStart - pages.firstKey() > KEPT_BYTES) {
            freed = pages.remove(pages.firstKey());
        }
        newest = freed != null && freed.array().length == PAGE_CAPACITY ? freed : new ByteWriter(PAGE_CAPACITY);
        newest.resize(0);
        pages.put(newestStart, newest);
    }
}
