package io.idgraph.graph.profile;

import java.util.Arrays;

/** An array for each member of a profile, where most have an empty one. An array is never changed, so it may be shared. */
final class LongsByMember {
    private static final long[] NONE = {};
    private static final long[][] EMPTY = {};
    private static final int ARRAY_BYTES = 16;

    private long[][] byMember = EMPTY;
    private int slots;
    private long arrayBytes;

    long[] of(int member) {
        return member < slots ? byMember[member] : NONE;
    }

    /** No member from this number on has any. */
    int slots() {
        return slots;
    }

    long[] take(int member) {
        long[] longs = of(member);
        put(member, NONE);
        return longs;
    }

    void put(int member, long[] longs) {
        if (member >= slots) {
            if (longs.length == 0) {
                return;
            }
            if (member >= byMember.length) {
                byMember = Arrays.copyOf(byMember, Growth.capacity(byMember.length, member + 1));
            }
            Arrays.fill(byMember, slots, member + 1, NONE);
            slots = member + 1;
        }
        arrayBytes += bytesOf(longs) - bytesOf(byMember[member]);
        byMember[member] = longs;
    }

    void renumber(int[] numbers) {
        for (int member = 0; member < slots; member++) {
            if (byMember[member].length > 0) {
                put(numbers[member], take(member));
            }
        }
    }

    void clear() {
        slots = 0;
        arrayBytes = 0;
    }

    long heapBytes() {
        return (long) Integer.BYTES * byMember.length + arrayBytes;
    }

    private static long bytesOf(long[] longs) {
        return longs.length == 0 ? 0 : ARRAY_BYTES + (long) Long.BYTES * longs.length;
    }
}
