package io.idgraph.graph.profile;

import java.util.Arrays;

/** Each member's age and seen time, by its number. */
final class MemberTimes {
    private long[] ages;
    private long[] seen;

    MemberTimes(int capacity) {
        ages = new long[capacity];
        seen = new long[capacity];
    }

    long age(int member) {
        return ages[member];
    }

    long seen(int member) {
        return seen[member];
    }

    void set(int member, long age, long seenAt) {
        if (member >= ages.length) {
            ages = Arrays.copyOf(ages, Growth.capacity(ages.length, member + 1));
            seen = Arrays.copyOf(seen, ages.length);
        }
        ages[member] = age;
        seen[member] = seenAt;
    }

    /** The time is kept within what the packed form holds, so that a profile's form changes nothing. */
    void raiseSeen(int member, long ts) {
        seen[member] = Math.max(seen[member], PackedProfile.nearestMark(ts));
    }

    /** Members keep their order, and those that are gone have {@link IdentifierList#ABSENT}. */
    void renumber(int[] numbers) {
        for (int member = 0; member < numbers.length; member++) {
            if (numbers[member] != IdentifierList.ABSENT) {
                set(numbers[member], ages[member], seen[member]);
            }
        }
    }

    long heapBytes() {
        return 2L * Long.BYTES * ages.length;
    }
}
