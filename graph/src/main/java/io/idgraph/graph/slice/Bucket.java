package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The record format of pairs, ops and lookup entries: all entries that share a key, each with its whole name, in order of name. */
final class Bucket {
    private Bucket() {}

    static byte @Nullable [] get(ByteReader bucket, byte[] name) {
        ByteReader value = find(bucket, name);
        return value == null ? null : value.raw(value.remaining());
    }

    /** The same, read in place. */
    static @Nullable ByteReader find(ByteReader bucket, byte[] name) {
        while (bucket.hasMore()) {
            if (compareName(bucket, name, 0, name.length) == 0) {
                return bucket.nested();
            }
            bucket.skip(bucket.count());
        }
        return null;
    }

    /** Whether it has no entry but that with the name of this one, which is in a bucket's form. */
    static boolean hasNoOther(byte[] bucket, int length, byte[] entry, int offset) {
        int valueAt = 1 + entry[offset];
        return length == 0
                || (length > valueAt
                        && valueAt + 1 + bucket[valueAt] == length
                        && Arrays.equals(bucket, 0, valueAt, entry, offset, offset + valueAt));
    }

    /** Writes the bucket with this entry put in, or taken out if the value is null. */
    static void writeWith(ByteReader bucket, ByteReader name, @Nullable ByteReader value, ByteWriter out) {
        int start = bucket.position();
        int end = start + bucket.remaining();
        int endOfLower = start;
        int startOfHigher = start;
        for (int order = -1; order < 0 && bucket.hasMore(); ) {
            order = compareName(bucket, name.array(), name.position(), name.remaining());
            bucket.skip(bucket.count());
            endOfLower = order < 0 ? bucket.position() : endOfLower;
            startOfHigher = order <= 0 ? bucket.position() : startOfHigher;
        }
        out.raw(bucket.array(), start, endOfLower - start);
        if (value != null) {
            out.nested(name).nested(value);
        }
        out.raw(bucket.array(), startOfHigher, end - startOfHigher);
    }

    static void forEach(ByteReader bucket, BiConsumer<byte[], byte[]> action) {
        while (bucket.hasMore()) {
            action.accept(bucket.blob(), bucket.blob());
        }
    }

    /** Reads an entry's name, and compares it with the one given. */
    private static int compareName(ByteReader bucket, byte[] name, int nameStart, int nameLength) {
        int length = bucket.count();
        int at = bucket.skip(length);
        return Arrays.compare(bucket.array(), at, at + length, name, nameStart, nameStart + nameLength);
    }
}
