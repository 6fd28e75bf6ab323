package io.idgraph.graph.epoch;

import io.idgraph.graph.slice.Mutations;
import io.idgraph.graph.table.Entries;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/** One epoch's write sets, arranged for a {@link CatchUp}. A <i>place</i> says where in them a mutation starts. */
public final class WriteSetIndex {
    static final long NOWHERE = -1;

    private static final int BYTES_PER_PROFILE = 160;
    private static final int BYTES_PER_MARK = 36;
    private static final long RESHAPED = 1L << 62;

    /** Identifier keys, each with the handle that it was pointed at. */
    final Entries additions = new Entries();
    /** Keys of pairs and ops, each with a place. */
    final Entries entries = new Entries();
    /** Profile keys, each with the place of a raising of marks. */
    final Entries marks;

    /** The keys of the profiles that have a {@link #recordOf}. */
    final LongArrayList replaced = new LongArrayList();

    private final List<ByteReader> writeSets;
    private final Long2LongOpenHashMap records;

    public WriteSetIndex(List<ByteReader> writeSets) {
        this.writeSets = writeSets;
        int bytes = writeSets.stream().mapToInt(ByteReader::remaining).sum();
        marks = new Entries(bytes / BYTES_PER_MARK);
        records = new Long2LongOpenHashMap(bytes / BYTES_PER_PROFILE, 0.5f);
        records.defaultReturnValue(NOWHERE);
        for (int i = 0; i < writeSets.size(); i++) {
            long writeSet = (long) i << Integer.SIZE;
            Mutations.forEach(writeSets.get(i), (meaning, key, value) -> {
                switch (meaning) {
                    case POINTS_AT_HANDLE -> additions.add(key, value);
                    case SETS_ENTRY -> entries.add(key, writeSet | value);
                    case RAISES_MARKS -> marks.add(key, writeSet | value);
                    case RESHAPES_PROFILE -> {
                        records.put(key, writeSet | value | RESHAPED);
                        replaced.add(key);
                    }
                    case REPLACES_MARKS -> {
                        records.put(key, writeSet | value);
                        replaced.add(key);
                    }
                }
            });
        }
    }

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
        Mutations.copy(
                writeSets.get((int) ((place & ~RESHAPED) >>> Integer.SIZE)).array(), (int) place, out);
    }
}
