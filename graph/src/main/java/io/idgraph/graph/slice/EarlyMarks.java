package io.idgraph.graph.slice;

import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.LittleEndian;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The marks of a {@link Recording} that were raised in profiles before any other write to them. They are most of
 * what live traffic does, and can all be raised first, in a loop that does nothing else.
 *
 * <pre>
 * each   three longs: the profile's key, a bit for each of the members, and the time
 * </pre>
 */
final class EarlyMarks {
    private static final int MEMBERS_AT = Long.BYTES;
    private static final int TIME_AT = 2 * Long.BYTES;
    private static final int BYTES_EACH = 3 * Long.BYTES;
    private static final int FILTER_WORDS = 64;

    private final ByteWriter raised = new ByteWriter();

    /** A bit for the key of each profile written. One that is shared by chance only costs time. */
    private final long[] written = new long[FILTER_WORDS];

    static void apply(ByteReader in, Store store) {
        long[] keys = store.keysToTouch();
        byte[] bytes = in.array();
        while (in.hasMore()) {
            int count = Math.min(keys.length, Math.ceilDiv(in.remaining(), BYTES_EACH));
            int start = in.skip(count * BYTES_EACH);
            for (int i = 0; i < count; i++) {
                keys[i] = LittleEndian.getLong(bytes, start + i * BYTES_EACH);
                store.beforeMarksChange(keys[i]);
            }
            long left = store.records(Table.PROFILES).editStarts(keys, count, (record, i) -> {
                int at = start + i * BYTES_EACH;
                long members = LittleEndian.getLong(bytes, at + MEMBERS_AT);
                return PackedProfile.raiseMarksIfPacked(record, members, LittleEndian.getLong(bytes, at + TIME_AT));
            });
            for (; left != 0; left &= left - 1) {
                int at = start + Long.numberOfTrailingZeros(left) * BYTES_EACH;
                applyToLargeProfile(new ByteReader(bytes, at, BYTES_EACH), store);
            }
        }
    }

    private static void applyToLargeProfile(ByteReader one, Store store) {
        long key = one.i64();
        int[] members = BitSet.valueOf(new long[] {one.i64()}).stream().toArray();
        ByteWriter marks = new ByteWriter();
        Marks.write(one.i64(), members, members.length, marks);
        store.raiseMarks(key, marks.reader());
    }

    void clear() {
        raised.resize(0);
        Arrays.fill(written, 0);
    }

    void noteWrite(long profileKey) {
        written[wordOf(profileKey)] |= 1L << profileKey;
    }

    /** Returns false if these marks must be raised in their turn. */
    boolean add(long profileKey, long ts, int[] memberNumbers, int count) {
        long members = 0;
        int highest = 0;
        for (int i = 0; i < count; i++) {
            members |= 1L << memberNumbers[i];
            highest = Math.max(highest, memberNumbers[i]);
        }
        boolean isEarly = highest < Long.SIZE && (written[wordOf(profileKey)] & 1L << profileKey) == 0;
        if (isEarly) {
            raised.i64(profileKey).i64(members).i64(ts);
        }
        return isEarly;
    }

    ByteWriter bytes() {
        return raised;
    }

    private static int wordOf(long key) {
        return (int) (key / Long.SIZE) & (FILTER_WORDS - 1);
    }
}
