package io.idgraph.graph.profile;

import java.util.Arrays;

/** Each member's age, seen time, {@link History}, {@link FormerIds} and {@link FormerHolders}, by its number. */
final class MemberTimes {
    final FormerIds formerIds = new FormerIds();
    final FormerHolders formerHolders = new FormerHolders();

    private long[] ages;
    private long[] seen;
    private long[] histories;

    MemberTimes(int capacity) {
        ages = new long[capacity];
        seen = new long[capacity];
        histories = new long[capacity];
    }

    long age(int member) {
        return ages[member];
    }

    long seen(int member) {
        return seen[member];
    }

    long history(int member) {
        return histories[member];
    }

    void setHistory(int member, long history) {
        histories[member] = history;
    }

    void set(int member, long age, long seenAt, long history) {
        if (member >= ages.length) {
            ages = Arrays.copyOf(ages, Growth.capacity(ages.length, member + 1));
            seen = Arrays.copyOf(seen, ages.length);
            histories = Arrays.copyOf(histories, ages.length);
        }
        ages[member] = age;
        seen[member] = seenAt;
        histories[member] = history;
    }

    /** The time is kept within what the packed form holds, so that a profile's form changes nothing. */
    void raiseSeen(int member, long ts) {
        seen[member] = Math.max(seen[member], PackedProfile.nearestMark(ts));
    }

    /** Members keep their order, and those that are gone have {@link IdentifierList#ABSENT}. */
    void renumber(int[] numbers) {
        formerIds.lists.renumber(numbers);
        formerHolders.lists.renumber(numbers);
        for (int member = 0; member < numbers.length; member++) {
            if (numbers[member] != IdentifierList.ABSENT) {
                set(numbers[member], ages[member], seen[member], histories[member]);
            }
        }
    }

    long heapBytes() {
        return 3L * Long.BYTES * ages.length + formerIds.lists.heapBytes() + formerHolders.lists.heapBytes();
    }
}
