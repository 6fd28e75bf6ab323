package io.idgraph.graph.epoch;

import io.idgraph.graph.slice.MutationCursor;
import io.idgraph.graph.table.Entries;
import io.idgraph.graph.table.Stash;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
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

    /** The keys of the records that are more than marks. */
    private final LongArrayList reshapedKeys;

    /** Keys of profiles, each with the place of a raising of its marks. */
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
        reshapedKeys = new LongArrayList(profiles);
        recorded = new KeyFilter(profiles);
        records.defaultReturnValue(NOWHERE);
        for (int i = 0; i < parts.size(); i++) {
            add(parts.get(i).get(), (long) i << Integer.SIZE);
        }
    }

    private void add(ByteReader writeSet, long firstPlace) {
        for (var mutation = new MutationCursor(writeSet); mutation.next(); ) {
            long key = mutation.key();
            long place = firstPlace | mutation.start();
            switch (mutation.meaning()) {
                case POINTS_AT_HANDLE -> additions.add(key, mutation.handle());
                case SETS_ENTRY -> entries.add(key, place);
                case RAISES_MARKS -> marks.add(key, place);
                case RESHAPES_PROFILE -> {
                    reshapedKeys.add(key);
                    addRecord(key, place | RESHAPED);
                }
                case REPLACES_MARKS -> addRecord(key, place);
                case NOTHING -> {}
            }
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

    /** For asking {@link #anyReshapes} about few of many keys, at a cost that does not grow with the epochs. */
    static KeyFilter filterOfReshaped(List<WriteSetIndex> epochs) {
        var filter = new KeyFilter(
                epochs.stream().mapToInt(epoch -> epoch.reshapedKeys.size()).sum());
        for (WriteSetIndex epoch : epochs) {
            for (int i = 0; i < epoch.reshapedKeys.size(); i++) {
                filter.add(epoch.reshapedKeys.getLong(i));
            }
        }
        return filter;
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
            if (filter.mayContain(marks.key(i)) && profileKeys.contains(marks.key(i))) {
                copy(marks.value(i), out);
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
