package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/** Picks one slice's records out of the scans of others, without looking inside them. */
public final class ScanFilter {
    /** Says which records are wanted. */
    public interface Wanted {
        boolean test(Table table, long key);
    }

    private ScanFilter() {}

    /** Gives them as the mutations of a write set. */
    public static ByteWriter keep(ByteReader scanned, Wanted wanted) {
        var kept = new ByteWriter(scanned.remaining());
        for (var mutation = new MutationCursor(scanned); mutation.next(); ) {
            if (mutation.kind() != Mutations.Kind.EXPECT && wanted.test(mutation.table(), mutation.key())) {
                mutation.copyTo(kept);
            }
        }
        return kept;
    }
}
