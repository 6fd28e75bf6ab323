package io.idgraph.graph.slice;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.List;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;

/** Deals the records of slices' scans out to other slices, however many those are. */
public final class ScanSplitter {
    private ScanSplitter() {}

    /** Gives a write set for each slice. */
    public static List<ByteWriter> split(ByteReader scanned, int slices, LongToIntFunction sliceOfKey) {
        List<ByteWriter> parts = Stream.generate(ByteWriter::new).limit(slices).toList();
        while (scanned.hasMore()) {
            int start = scanned.position();
            Mutations.Kind kind = Mutations.kindOf(scanned.u8());
            long key = Mutations.readKey(scanned);
            Mutations.skipBody(kind, scanned);
            int length = scanned.position() - start;
            switch (kind) {
                case EXPECT -> {}
                case NOTE_FORGOTTEN -> parts.forEach(part -> part.raw(scanned.array(), start, length));
                case ADD_TO_INDEX, PUT -> parts.get(sliceOfKey.applyAsInt(key)).raw(scanned.array(), start, length);
                default -> throw new MalformedException("a scan has no such mutation");
            }
        }
        return parts;
    }
}
