package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.util.Arrays;
import java.util.List;

/**
 * What one member knows of the partners that it is not linked to now. The pairs themselves are in the pair table, which
 * cannot be searched by one end. So the member <i>lists</i> its first few held partners, and <i>files</i> the others in
 * numbered pages of another table.
 *
 * <p>It is stored as a varint with a bit for each number that is not 0, those numbers, the list, the arrivals and any claimants.
 */
public final class Partners implements MemberHolds {
    /** The ordinals are stored. */
    public enum Count {
        PARTNERS,
        HELD,
        /** The held pairs that a block has cut since the upgrade to the fourth edition. */
        CUTS,
        /** The position from which those are intact at this end, or 0 if none is. */
        INTACT_SINCE,
        CUT_EMAILS,
        CUT_PHONES,
        CONFIRMED_LOGINS,
        CONFIRMED_EMAILS,
        CONFIRMED_PHONES,
        FILED,
        /** Of all that were filed since the pages were last empty. It tells which page is being filled. */
        FILED_BYTES,
        /** The held partners that are neither listed nor filed, since an earlier edition dropped its list. */
        UNLISTED,
        /** A {@link Profile#splitAt()} that does not count for this member, which joined or got its held pairs later. */
        MISSED_SPLIT,
        /** What counts in its place. */
        OWN_SPLIT;

        /** For a login, an email or a phone. */
        public static Count confirmed(Kind kind) {
            return kind == Kind.LOGIN ? CONFIRMED_LOGINS : kind == Kind.EMAIL ? CONFIRMED_EMAILS : CONFIRMED_PHONES;
        }

        /** For an email or a phone. */
        public static Count cut(Kind kind) {
            return kind == Kind.EMAIL ? CUT_EMAILS : CUT_PHONES;
        }
    }

    /** In place of a page's number. */
    public static final long NOT_FILED = 0;
    /** Room for about 30 partners. Every event that names the member copies the list. */
    static final int LIST_BYTES_MAX = 512;

    private static final int PAGE_BYTES = 512;
    private static final int COUNTS = Count.values().length;
    private static final int OBJECT_BYTES = 56 + Long.BYTES * COUNTS;

    /** Follows the bits of the numbers. */
    private static final int HAS_CLAIMANTS = 1 << COUNTS;

    public static final Partners NONE = new Partners(new long[COUNTS], new byte[0], Arrivals.NONE, Claimants.NONE);

    private final long[] counts;
    private final byte[] list;
    private final Arrivals arrivals;
    private final Claimants claimants;

    private Partners(long[] counts, byte[] list, Arrivals arrivals, Claimants claimants) {
        this.claimants = claimants;
        this.counts = counts;
        this.list = list;
        this.arrivals = arrivals;
    }

    static Partners of(UnlinkedPairs former) {
        return new Partners(NONE.counts, former.heldList(), former.arrivals(), Claimants.NONE)
                .edit()
                .add(Count.PARTNERS, former.partners())
                .add(Count.HELD, former.held())
                .add(Count.CUT_EMAILS, former.cutEmails())
                .add(Count.UNLISTED, former.isListed() ? 0 : former.held())
                .done();
    }

    public long get(Count count) {
        return counts[count.ordinal()];
    }

    @Override
    public long partners() {
        return get(Count.PARTNERS);
    }

    @Override
    public long held() {
        return get(Count.HELD);
    }

    /** The last split that left this member with held pairs, or 0, in a profile whose last split is as given. */
    long splitAt(long ofProfile) {
        return held() == 0 ? 0 : ofProfile > get(Count.MISSED_SPLIT) ? ofProfile : get(Count.OWN_SPLIT);
    }

    public List<Identifier> listed() {
        return PackedList.read(list, 0, Long.MAX_VALUE);
    }

    /** The pages are numbered from 1 up to this. Some may be empty. */
    public long pages() {
        return Math.ceilDiv(get(Count.FILED_BYTES), PAGE_BYTES);
    }

    /** About when these partners came. */
    public Arrivals arrivals() {
        return arrivals;
    }

    Claimants claimants() {
        return claimants;
    }

    @Override
    public int listBytes() {
        return list.length;
    }

    @Override
    public int heapBytes() {
        return OBJECT_BYTES + list.length + arrivals.heapBytes() + claimants.heapBytes();
    }

    public Editor edit() {
        return new Editor(this);
    }

    boolean isLike(Partners other) {
        return Arrays.equals(counts, other.counts)
                && Arrays.equals(list, other.list)
                && claimants.equals(other.claimants)
                && arrivals.isEmpty()
                && other.arrivals.isEmpty();
    }

    static Partners read(ByteReader in) {
        long[] counts = new long[COUNTS];
        int present = in.smallVarint();
        boolean hasClaimants = (present & HAS_CLAIMANTS) != 0;
        present &= ~HAS_CLAIMANTS;
        if (present >>> COUNTS != 0) {
            throw new MalformedException("a profile record has an unknown count");
        }
        for (; present != 0; present &= present - 1) {
            counts[Integer.numberOfTrailingZeros(present)] = in.varint();
        }
        return new Partners(counts, in.blob(), Arrivals.read(in), hasClaimants ? Claimants.read(in) : Claimants.NONE);
    }

    @Override
    public void writeTo(ByteWriter out, boolean withTime) {
        int present = 0;
        for (int i = 0; i < COUNTS; i++) {
            present |= counts[i] == 0 ? 0 : 1 << i;
        }
        out.varint(present | (claimants.isEmpty() ? 0 : HAS_CLAIMANTS));
        for (; present != 0; present &= present - 1) {
            out.varint(counts[Integer.numberOfTrailingZeros(present)]);
        }
        arrivals.writeTo(out.blob(list));
        if (!claimants.isEmpty()) {
            claimants.writeTo(out);
        }
    }

    /** Makes a changed copy. It must not be used after {@link #done}. */
    public static final class Editor {
        private final long[] counts;
        private byte[] list;
        private Arrivals arrivals;
        private Claimants claimants;

        private Editor(Partners start) {
            counts = start.counts.clone();
            list = start.list;
            arrivals = start.arrivals;
            claimants = start.claimants;
        }

        public long get(Count count) {
            return counts[count.ordinal()];
        }

        public Editor set(Count count, long value) {
            counts[count.ordinal()] = value;
            return this;
        }

        public Editor add(Count count, long more) {
            return set(count, get(count) + more);
        }

        /** It holds until the profile's next split, which so marks all members without visiting any. */
        public Editor setSplitAt(long own, long ofProfile) {
            boolean differs = own != ofProfile;
            return set(Count.MISSED_SPLIT, differs ? ofProfile : 0).set(Count.OWN_SPLIT, differs ? own : 0);
        }

        public void noteArrivals(long mark, int more) {
            arrivals = arrivals.with(mark, more);
        }

        /** Adds one of the pairs by which a person claims the member, or with a negative sign takes one away. */
        public void countClaim(long person, boolean hadIt, int sign) {
            claimants = claimants.with(person, hadIt, sign);
        }

        /** Adds a held partner. Returns the page in which the caller must file it, or {@link #NOT_FILED}. */
        public long hold(byte[] array, int offset, int length) {
            add(Count.HELD, 1);
            if (list.length + length <= LIST_BYTES_MAX) {
                list = PackedList.with(list, list.length, array, offset);
                return NOT_FILED;
            }
            long page = 1 + get(Count.FILED_BYTES) / PAGE_BYTES;
            add(Count.FILED, 1).add(Count.FILED_BYTES, length);
            return page;
        }

        /** Undoes the {@link #hold} that gave this page. */
        public void unhold(byte[] array, int offset, long page) {
            add(Count.HELD, -1);
            if (page == NOT_FILED) {
                byte[] shorter = PackedList.without(list, array, offset);
                add(Count.UNLISTED, shorter.length == list.length ? -1 : 0);
                list = shorter;
            } else if (add(Count.FILED, -1).get(Count.FILED) == 0) {
                set(Count.FILED_BYTES, 0);
            }
        }

        public Partners done() {
            return new Partners(counts, list, arrivals, claimants);
        }
    }
}
