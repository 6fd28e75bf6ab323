package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The record format of pairs and ops: all entries that share a key, each with its whole name, in order of name. */
final class Bucket {
    private Bucket() {}

    static byte @Nullable [] get(ByteReader bucket, byte[] name) {
        while (bucket.hasMore()) {
            boolean found = Arrays.equals(bucket.blob(), name);
            byte[] value = bucket.blob();
            if (found) {
                return value;
            }
        }
        return null;
    }

    /** The bucket with this entry put in, or taken out if the value is null. */
    static ByteWriter with(ByteReader bucket, byte[] name, byte @Nullable [] value) {
        ByteWriter below = new ByteWriter();
        ByteWriter above = new ByteWriter(0);
        forEach(bucket, (otherName, otherValue) -> {
            int order = Arrays.compare(otherName, name);
            if (order != 0) {
                (order < 0 ? below : above).blob(otherName).blob(otherValue);
            }
        });
        if (value != null) {
            below.blob(name).blob(value);
        }
        return below.raw(above.array(), 0, above.size());
    }

    static void forEach(ByteReader bucket, BiConsumer<byte[], byte[]> action) {
        while (bucket.hasMore()) {
            action.accept(bucket.blob(), bucket.blob());
        }
    }
}
