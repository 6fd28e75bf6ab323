package io.idgraph.graph.epoch;

import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Stash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One epoch's write sets, arranged for a {@link CatchUp}. A <i>place</i> says where in them a mutation starts. */
public final class WriteSetIndex {
    static final long NOWHERE = -1;

    private static final int BYTES_PER_PROFILE = 160;
    private static final long RESHAPED = 1L << 62;

    /** Identifier keys, each with the handle that it was pointed at. */
    final Entries additions = new Entries();
    /** Keys of pairs and ops, each with a place. */
    final Entries entries = new Entries();
    /** Profile keys, each with the place of a raising of marks. */
    final Entries marks = new Entries();

    private final List<Supplier<ByteReader>> parts = new ArrayList<>();
    private final Long2LongOpenHashMap records;

    private int lastPartRead = -1;
    private byte[] lastArrayRead = {};

    public WriteSetIndex(List<ByteReader> writeSets, Collection<Stash> overflows) {
        writeSets.forEach(writeSet -> parts.add(() -> writeSet));
        for (Stash overflow : overflows) {
            IntStream.range(0, overflow.count()).forEach(part -> parts.add(() -> new ByteReader(overflow.get(part))));
        }
        records = new Long2LongOpenHashMap(
                writeSets.stream().mapToInt(ByteReader::remaining).sum() / BYTES_PER_PROFILE, 0.5f);
        records.defaultReturnValue(NOWHERE);
        for (int i = 0; i < parts.size(); i++) {
            add(parts.get(i).get(), (long) i << Integer.SIZE);
}}

private void add(ByteReader writeSet, long firstPlace) {
for (var mutation = new MutationCursor(writeSet); mutation.next(); ) {
long key = mutation.key();
long place = firstPlace | mutation.start();
switch (mutation.meaning()) {
case POINTS_AT_HANDLE -> additions.add(key, mutation.handle());
case SETS_ENTRY -> entries.add(key, place);
case RAISES_MARKS -> marks.add(key, place);
case RESHAPES_PROFILE -> records.put(key, place | RESHAPED);
case REPLACES_MARKS -> records.put(key, place);
case NOTHING -> {}
}}}

    /** The place of the mutation that replaces or deletes the profile's whole record, or {@link #NOWHERE}. */
    long recordOf(long profileKey) {
        return records.get(profileKey);
    }

    /** Whether anything but the profile's marks may have changed. */
    boolean reshapes(long profileKey) {
        long place = recordOf(profileKey);
        return place != NOWHERE && (place & RESHAPED) != 0;
    }

    void copy(long place, ByteWriter out) {
        int part = (int) ((place & ~RESHAPED) >>> Integer.SIZE);
        if (part != lastPartRead) {
            lastPartRead = part;
            lastArrayRead = parts.get(part).get().array();
        }
        MutationCursor.at(lastArrayRead, (int) place).copyTo(out);
    }
}
