package io.idgraph.cluster.read;

import io.idgraph.cluster.api.IdentityService;
import io.idgraph.cluster.slice.ReadPoint;
import io.idgraph.cluster.state.Publication;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * What a spread tenant's home tells the reads that have asked it together. A whole tenant's gives neither view.
 *
 * @param forAll a view that is good for any identifier
 * @param affected the places of the keys for which the early view is not good
 */
public record ViewReply(
        @Nullable Publication forAll, @Nullable Publication early, BitSet affected) {
    /** More would cost the home's leader more than an early view is worth. */
    public static final int KEYS_MAX = 4_096;

    public static ViewReply none() {
        return new ViewReply(null, null, new BitSet());
    }

    public static ViewReply read(ByteReader in, @Nullable Publication known) {
        return new ViewReply(
                in.optional(view -> Publication.read(view, known)),
                in.optional(view -> Publication.read(view, known)),
                BitSet.valueOf(in.blob()));
    }

    /** For the question. */
    public static void writeKeys(long[] keys, ByteWriter out) {
        out.varint(keys.length);
        for (long key : keys) {
            out.i64(key);
        }
    }

    /** For the read that asked for this position and these keys. Null if it must ask the home itself. */
    public @Nullable ReadPoint pointFor(long position, int firstKey, int endKey) {
        Publication view = early != null ? early : forAll;
        int nextAffected = affected.nextSetBit(firstKey);
        if (view == null || view.position() < position || (nextAffected >= 0 && nextAffected < endKey)) {
            return null;
        }
        // A client would pass a higher position on, to slices that lack it too.
        return position == IdentityService.LATEST ? ReadPoint.awaiting(view) : new ReadPoint(view, position, true);
    }
}
