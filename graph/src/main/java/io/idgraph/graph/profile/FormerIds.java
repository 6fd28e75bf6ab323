package io.idgraph.graph.profile;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** The merged-away IDs that each member owns. They follow it in a split, and end with it. Most members have none. */
public final class FormerIds {
    private static final long[] NONE = {};
    private static final long[][] EMPTY = {};
    private static final int ARRAY_BYTES = 24;

    /** An array is never changed, so copies of a profile share it. */
    private long[][] byMember = EMPTY;

    private int owners;
    private long count;

    FormerIds() {}

    public long[] of(int member) {
        long[] ids = member < byMember.length ? byMember[member] : null;
        return ids == null ? NONE : ids;
    }

    public void add(int member, long id) {
        long[] before = take(member);
        long[] ids = Arrays.copyOf(before, before.length + 1);
        ids[before.length] = id;
        put(member, ids);
    }

    public long count() {
        return count;
    }

    long[] take(int member) {
        long[] ids = of(member);
        if (ids.length > 0) {
            byMember[member] = NONE;
            owners--;
            count -= ids.length;
        }
        return ids;
    }

    void put(int member, long[] ids) {
        if (ids.length == 0) {
            return;
        }
        if (member >= byMember.length) {
            byMember = Arrays.copyOf(byMember, Growth.capacity(byMember.length, member + 1));
        }
        byMember[member] = ids;
        owners++;
        count += ids.length;
    }

    void renumber(int[] numbers) {
        for (int member = 0; member < Math.min(byMember.length, numbers.length); member++) {
            put(numbers[member], take(member));
        }
    }

    void clear() {
        byMember = EMPTY;
        owners = 0;
        count = 0;
    }

    /** Takes the rest of a record: for each owner its number, doubled and plus 1 if a count follows, and its IDs. */
    void restore(ByteReader in, int profileSize, long profileId) {
        while (in.hasMore()) {
            int head = ProfileRecord.readMember(in, 2 * profileSize);
            int member = head / 2;
            long[] ids = new long[head % 2 == 0 ? 1 : in.count()];
            for (int i = 0; i < ids.length; i++) {
                ids[i] = (i == 0 ? profileId : ids[i - 1]) + in.zigzag();
            }
            put(member, ids);
        }
    }

    void writeTo(ByteWriter out, IntUnaryOperator numberOf, long profileId) {
        for (int member = 0; member < byMember.length; member++) {
            long[] ids = of(member);
            if (ids.length == 1) {
                out.varint(2L * numberOf.applyAsInt(member));
            } else if (ids.length > 1) {
                out.varint(2L * numberOf.applyAsInt(member) + 1).varint(ids.length);
            }
            for (int i = 0; i < ids.length; i++) {
                out.zigzag(ids[i] - (i == 0 ? profileId : ids[i - 1]));
            }
        }
    }

    long heapBytes() {
        return (long) Integer.BYTES * byMember.length + (long) ARRAY_BYTES * owners + Long.BYTES * count;
    }
}
