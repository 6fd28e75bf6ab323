package io.idgraph.cluster.transfer;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Carries byte arrays of any size, such as a giant profile, through messages and log entries of bounded size. */
public final class Fragments {
    private Fragments() {}

    /** Gives null after the last array. */
    public interface Source {
        byte @Nullable [] next();
    }

    /** Unless it ends its array, the next fragment continues that. */
    public record Fragment(byte[] bytes, boolean endsArray) {}

    /** Hands out a source's arrays in order, cutting those that are too large. */
    public static final class Cutter {
        private final Source arrays;
        private final int bytesMax;
        private ByteReader rest = new ByteReader(new byte[0]);

        public Cutter(Source arrays, int bytesMax) {
            this.arrays = arrays;
            this.bytesMax = bytesMax;
        }

        /** Null after the last fragment. */
        public @Nullable Fragment next() {
            if (!isMidArray()) {
                byte[] array = arrays.next();
                if (array == null || array.length <= bytesMax) {
                    return array == null ? null : new Fragment(array, true);
                }
                rest = new ByteReader(array);
            }
            byte[] bytes = rest.raw(Math.min(bytesMax, rest.remaining()));
            if (!isMidArray()) {
                rest = new ByteReader(new byte[0]); // The next array may need its room.
            }
            return new Fragment(bytes, !isMidArray());
        }

        boolean isMidArray() {
            return rest.hasMore();
        }
    }

    /** Puts the arrays together again. */
    public static final class Joiner {
        private final List<byte[]> begun = new ArrayList<>(0);

        /** The whole array if this fragment ends it, and else null. */
        public byte @Nullable [] add(byte[] fragment, boolean endsArray) {
            begun.add(fragment);
            if (!endsArray) {
                return null;
            }
            byte[] whole = joined();
            discard();
            return whole;
        }

        public void discard() {
            begun.clear();
        }

        public ByteWriter writeTo(ByteWriter out) {
            return out.blob(joined());
        }

        public void restore(ByteReader in) {
            begun.add(in.blob());
        }

        private byte[] joined() {
            if (begun.size() == 1) {
                return begun.getFirst();
            }
            var whole = new ByteWriter(
                    begun.stream().mapToInt(fragment -> fragment.length).sum());
            begun.forEach(whole::raw);
            return whole.array();
        }
    }
}
