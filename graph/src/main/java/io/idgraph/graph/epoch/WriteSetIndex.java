package io.idgraph.graph.epoch;

import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Stash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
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

    private final List<Supplier<ByteReader>> parts = new ArrayList<>();
    private final Long2LongOpenHashMap records;

    private final KeyFilter recorded;

    /** For each part, the bytes from its first raising of marks to the end of its last, as a place and a length. */
    private final Entries marks = new Entries();

    private int lastPartRead = -1;
    private byte[] lastArrayRead = {};

    public WriteSetIndex(List<ByteReader> writeSets, Collection<Stash> overflows) {
        writeSets.forEach(writeSet -> parts.add(() -> writeSet));
        for (Stash overflow : overflows) {
            IntStream.range(0, overflow.count()).forEach(part -> parts.add(() -> new ByteReader(overflow.get(part))));
        }
        int profiles = (int) (EpochPlan.bytesIn(writeSets) / BYTES_PER_PROFILE);
        records = new Long2LongOpenHashMap(profiles);
        recorded = new KeyFilter(profiles);
        records.defaultReturnValue(NOWHERE);
        for (int i = 0; i < parts.size(); i++) {
            add(parts.get(i).get(), (long) i << Integer.SIZE);
        }
    }

    private void add(ByteReader writeSet, long firstPlace) {
        int marksStart = Integer.MAX_VALUE;
        int marksEnd = 0;
        for (var mutation = new MutationCursor(writeSet); mutation.next(); ) {
            long key = mutation.key();
            long place = firstPlace | mutation.start();
            switch (mutation.meaning()) {
                case POINTS_AT_HANDLE -> additions.add(key, mutation.handle());
                case SETS_ENTRY -> entries.add(key, place);
                case RAISES_MARKS -> {
                    marksStart = Math.min(marksStart, mutation.start());
                    marksEnd = mutation.end();
                }
                case RESHAPES_PROFILE -> addRecord(key, place | RESHAPED);
                case REPLACES_MARKS -> addRecord(key, place);
                case NOTHING -> {}
            }
        }
        if (marksEnd > 0) {
            marks.add(firstPlace | marksStart, marksEnd - marksStart);
        }
    }

    private void addRecord(long key, long place) {
        records.put(key, place);
        recorded.add(key);
    }

    /** The place of the mutation that replaces or deletes the profile's whole record, or {@link #NOWHERE}. */
    long recordOf(long profileKey) {
        return recorded.mayContain(profileKey) ? records.get(profileKey) : NOWHERE;
    }

    /** Whether anything but the profile's marks may have changed. */
    static boolean anyReshapes(List<WriteSetIndex> epochs, long profileKey) {
        boolean reshaped = false;
        for (int i = 0; i < epochs.size(); i++) {
            reshaped |= epochs.get(i).reshapes(profileKey);
        }
        return reshaped;
    }

    private boolean reshapes(long profileKey) {
        long place = recordOf(profileKey);
        return place != NOWHERE && (place & RESHAPED) != 0;
    }

    void copy(long place, ByteWriter out) {
        MutationCursor.at(arrayOf(place), (int) place).copyTo(out);
    }

    /** Copies the mutations that raise the marks of these profiles. */
    void copyMarks(KeyFilter filter, LongSet profileKeys, ByteWriter out) {
        for (int i = 0; i < marks.size(); i++) {
            var part = new ByteReader(arrayOf(marks.key(i)), (int) marks.key(i), (int) marks.value(i));
            for (var mutation = new MutationCursor(part); mutation.next(); ) {
                if (filter.mayContain(mutation.key())
                        && mutation.meaning() == MutationCursor.Meaning.RAISES_MARKS
                        && profileKeys.contains(mutation.key())) {
                    mutation.copyTo(out);
                }
            }
        }
    }

    private byte[] arrayOf(long place) {
        int part = (int) ((place & ~RESHAPED) >>> Integer.SIZE);
        if (part != lastPartRead) {
            lastPartRead = part;
            lastArrayRead = parts.get(part).get().array();
        }
        return lastArrayRead;
    }
}
