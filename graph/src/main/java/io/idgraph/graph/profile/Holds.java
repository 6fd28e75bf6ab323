package io.idgraph.graph.profile;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The {@link UnlinkedPairs} of a profile's members. Most profiles have none. */
public final class Holds {
    /** What a pair that is not linked means to each of its ends. */
    public enum PairState {
        /** Linked, or never paired at all. */
        NONE,
        HELD,
        /** Linked or held once, and retracted since. */
        FORMER
    }

    /**
     * A pair's passage from one state to another.
     *
     * @param moreDoubted 1 if it has come into doubt, and -1 if it has left it
     * @param moreCut the same for a pair whose cut by a block parted a person
     * @param moreReserved the same for a pair that reserves its ends
     * @param earliestMark its mark, if that counts towards {@link UnlinkedPairs#earliestMark}; else {@link Marks#NONE}
     * @param arrivalMark its mark, if that counts towards {@link UnlinkedPairs#arrivals}; else {@link Marks#NONE}
     */
    public record Change(
            PairState from,
            PairState to,
            int moreDoubted,
            int moreCut,
            int moreReserved,
            long earliestMark,
            long arrivalMark) {

        int morePartners() {
            return (to == PairState.NONE ? 0 : 1) - (from == PairState.NONE ? 0 : 1);
        }

        int moreHeld() {
            return (to == PairState.HELD ? 1 : 0) - (from == PairState.HELD ? 1 : 0);
        }

        Change withoutMarks() {
            return new Change(from, to, moreDoubted, moreCut, moreReserved, Marks.NONE, Marks.NONE);
        }
    }

    private static final @Nullable UnlinkedPairs[] EMPTY = {};

    private @Nullable UnlinkedPairs[] byMember = EMPTY;

    /** A blocked hub leaves the same on each of its partners, so they share one object. */
    private UnlinkedPairs lastFirstHold = UnlinkedPairs.NONE;

    private int members;
    private long heldEnds;
    private long cutEnds;
    private long reservedEnds;
    private long contentBytes;
    private long listBytes;

    public @Nullable UnlinkedPairs of(int member) {
        return member < byMember.length ? byMember[member] : null;
    }

    long heldEnds() {
        return heldEnds;
    }

    long heldEnds(IntPredicate ofMember) {
        long ends = 0;
        for (int member = 0; member < byMember.length; member++) {
            UnlinkedPairs pairs = byMember[member];
            ends += pairs != null && ofMember.test(member) ? pairs.held() : 0;
        }
        return ends;
    }

    /** Whether a block has parted one of these members from a person's login, or from her email. */
    boolean hasCut(Kind kind, IntPredicate ofMember) {
        return cutEnds > 0 && any(pairs -> pairs.cut(kind) > 0, ofMember);
    }

    /** Whether such a login or email is among those that it parted them from, as far as they are listed. */
    boolean isCutFrom(Predicate<Identifier> such, IntPredicate ofMember) {
        return cutEnds > 0 && any(pairs -> pairs.cuts() > 0 && anyOf(pairs.cutPartners(), such, false), ofMember);
    }

    /** A reserved member with too many held partners to list may be reserved for anybody. */
    boolean isReservedFor(Predicate<Identifier> such, IntPredicate ofMember) {
        return reservedEnds > 0
                && any(pairs -> pairs.reservations() > 0 && anyOf(pairs.reservedPartners(), such, true), ofMember);
    }

    private static boolean anyOf(@Nullable List<Identifier> partners, Predicate<Identifier> such, boolean ifUnlisted) {
        return partners == null ? ifUnlisted : partners.stream().anyMatch(such);
    }

    private boolean any(Predicate<UnlinkedPairs> such, IntPredicate ofMember) {
        for (int member = 0; member < byMember.length; member++) {
            UnlinkedPairs pairs = byMember[member];
            if (pairs != null && such.test(pairs) && ofMember.test(member)) {
                return true;
            }
        }
        return false;
    }

    /** Notes a change in the member's pair with the partner at {@code offset}, which counts as {@code kind}. */
    public void change(int member, byte[] array, int offset, Kind kind, Change change) {
        UnlinkedPairs pairs = take(member);
        if (pairs == null && change.to == PairState.HELD && change.moreDoubted == 0 && change.moreReserved == 0) {
            if (!lastFirstHold.holdsOnly(array, offset, kind) || lastFirstHold.cuts() != change.moreCut) {
                lastFirstHold = UnlinkedPairs.NONE.with(array, offset, kind, change.withoutMarks());
            }
            put(member, lastFirstHold);
        } else {
            UnlinkedPairs changed = (pairs == null ? UnlinkedPairs.NONE : pairs).with(array, offset, kind, change);
            put(member, changed.partners() > 0 ? changed : null);
        }
    }

    @Nullable
    UnlinkedPairs take(int member) {
        UnlinkedPairs pairs = of(member);
        if (pairs != null) {
            byMember[member] = null;
            tally(pairs, -1);
        }
        return pairs;
    }

    void put(int member, @Nullable UnlinkedPairs pairs) {
        if (pairs == null) {
            return;
        }
        if (member >= byMember.length) {
            byMember = Arrays.copyOf(byMember, Growth.capacity(byMember.length, member + 1));
        }
        byMember[member] = pairs;
        tally(pairs, 1);
    }

    void renumber(int[] numbers) {
        for (int member = 0; member < Math.min(byMember.length, numbers.length); member++) {
            put(numbers[member], take(member));
        }
    }

    void clear() {
        byMember = EMPTY;
        members = 0;
        heldEnds = 0;
        cutEnds = 0;
        reservedEnds = 0;
        contentBytes = 0;
        listBytes = 0;
    }

    void restore(ByteReader in, int profileSize, boolean withTimes) {
        for (int left = in.count(); left > 0; left--) {
            put(ProfileRecord.readMember(in, profileSize), UnlinkedPairs.read(in, withTimes));
        }
    }

    void writeTo(ByteWriter out, IntUnaryOperator numberOf, boolean withTimes) {
        out.varint(members);
        for (int member = 0; member < byMember.length; member++) {
            UnlinkedPairs pairs = byMember[member];
            if (pairs != null) {
                pairs.writeTo(out.varint(numberOf.applyAsInt(member)), withTimes);
            }
        }
    }

    /** At least the bytes that {@link #writeTo} needs, apart from the count. */
    long contentBytes() {
        return contentBytes;
    }

    /** Of the held partners that the members list. */
    public long listBytes() {
        return listBytes;
    }

    long heapBytes() {
        return contentBytes + (long) Integer.BYTES * byMember.length;
    }

    private void tally(UnlinkedPairs pairs, int sign) {
        members += sign;
        heldEnds += sign * pairs.held();
        cutEnds += sign * pairs.cuts();
        reservedEnds += sign * pairs.reservations();
        listBytes += (long) sign * pairs.listBytes();
        contentBytes += (long) sign * pairs.heapBytes();
    }
}
