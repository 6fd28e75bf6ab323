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
        while (scanned.hasMore()) {
            int start = scanned.position();
            int head = scanned.u8();
            Mutations.Kind kind = Mutations.kindOf(head);
            long key = Mutations.readKey(scanned);
            Mutations.skipBody(kind, scanned);
            if (kind != Mutations.Kind.EXPECT && wanted.test(Mutations.tableOf(head), key)) {
                kept.raw(scanned.array(), start, scanned.position() - start);
            }
        }
        return kept;
    }
}
