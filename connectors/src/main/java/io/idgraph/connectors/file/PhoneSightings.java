package io.idgraph.connectors.file;

import java.util.Arrays;

/** Which logins were seen with which phones, in eight bytes a sighting. */
final class PhoneSightings {
    /** A sighting is a phone's key above these bits, and a login's hash in them. */
    static final int LOGIN_BITS = 16;

    private static final long LOGIN_MASK = (1L << LOGIN_BITS) - 1;

    interface Visitor {
        void visit(long phone, long login);
    }

    private long[] sightings = new long[1 << 4];
    private int count;

    void add(long phone, long login) {
        if (count == sightings.length) {
            sightings = Arrays.copyOf(sightings, 2 * count);
        }
        sightings[count++] = (phone << LOGIN_BITS) | (login & LOGIN_MASK);
    }

    void sort() {
        Arrays.sort(sightings, 0, count);
    }

    void forEach(Visitor visitor) {
        for (int i = 0; i < count; i++) {
            visitor.visit(sightings[i] >>> LOGIN_BITS, sightings[i] & LOGIN_MASK);
        }
    }

    /** Only once they are sorted. */
    boolean hasAnotherLogin(long phone, long login) {
        long first = phone << LOGIN_BITS;
        long own = first | (login & LOGIN_MASK);
        return (own > first && hasAnyBetween(first, own - 1))
                || (own < (first | LOGIN_MASK) && hasAnyBetween(own + 1, first | LOGIN_MASK));
    }

    private boolean hasAnyBetween(long lowest, long highest) {
        int found = Arrays.binarySearch(sightings, 0, count, lowest);
        int next = found >= 0 ? found : -found - 1;
        return next < count && sightings[next] <= highest;
    }
}
