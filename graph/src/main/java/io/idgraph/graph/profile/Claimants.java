package io.idgraph.graph.profile;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * The people whose held pairs claim one member, in the order in which they came. An event reads only its own pairs, so the member
 * keeps this for them.
 */
record Claimants(List<Entry> entries) {
    static final Claimants NONE = new Claimants(List.of());

    /** So many make it a hub. Later ones get no place. */
    private static final int ENTRIES_MAX = 20;

    private static final int ENTRY_BYTES = 40;

    /**
     * @param person see {@link FirstClaim#nameOf}
     * @param hadIt whether the member was in that person's profile until a block or a hold
     */
    record Entry(long person, boolean hadIt, int pairs) {}

    boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Adds one of that person's pairs, or with a negative sign takes one away. */
    Claimants with(long person, boolean hadIt, int sign) {
        List<Entry> changed = new ArrayList<>(entries);
        for (int i = 0; i < changed.size(); i++) {
            Entry entry = changed.get(i);
            if (entry.person == person && entry.hadIt == hadIt) {
                changed.set(i, new Entry(person, hadIt, entry.pairs + sign));
                changed.removeIf(each -> each.pairs == 0);
                return new Claimants(List.copyOf(changed));
            }
        }
        if (sign > 0 && changed.stream().filter(each -> each.hadIt == hadIt).count() < ENTRIES_MAX) {
            changed.add(new Entry(person, hadIt, 1));
        }
        return new Claimants(List.copyOf(changed));
    }

    /** Who had the member, apart from this person. */
    long holder(long apartFrom) {
        return entries.stream()
                .filter(entry -> entry.hadIt && entry.person != apartFrom)
                .mapToLong(Entry::person)
                .reduce(FirstClaim.NOBODY, FirstClaim::both);
    }

    /** How many pairs a block or a hold has parted since the seventh edition, if the member is an email or a phone. */
    int pairsKept() {
        return entries.stream().filter(Entry::hadIt).mapToInt(Entry::pairs).sum();
    }

    long firstInLine() {
        return entries.stream()
                .filter(entry -> !entry.hadIt)
                .mapToLong(Entry::person)
                .findFirst()
                .orElse(FirstClaim.NOBODY);
    }

    int heapBytes() {
        return isEmpty() ? 0 : ENTRY_BYTES * (1 + entries.size());
    }

    static Claimants read(ByteReader in) {
        return new Claimants(in.list(from -> new Entry(from.varint(), from.bool(), from.smallVarint())));
    }

    void writeTo(ByteWriter out) {
        out.list(
                entries,
                (entry, to) -> to.varint(entry.person).bool(entry.hadIt).varint(entry.pairs));
    }
}
