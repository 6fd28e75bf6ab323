package io.idgraph.graph.profile;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The {@link MemberHolds} of a profile's members. Most profiles have none. */
public final class Holds {
    /** What a pair that is not linked means to each of its ends. The ordinals are stored. */
    public enum PairState {
        /** Linked, or never paired at all. */
        NONE,
        HELD,
        /** Linked or held once, and retracted since. */
        FORMER
    }

    private static final @Nullable MemberHolds[] EMPTY = {};

    private @Nullable MemberHolds[] byMember = EMPTY;
    /** A blocked hub leaves the same on each of its partners, so they share one object. */
    private Partners lastFirstHold = Partners.NONE;

    private int members;
    private long heldEnds;
    private long cutEnds;
    private int intactMembers;
    private int claimedMembers;
    private int membersWithOwnSplit;
    private long waitingEnds;
    private long contentBytes;
    private long listBytes;

    /** A member of an earlier edition is shown as it will be once its profile has changed. */
    public Partners of(int member) {
        return switch (stored(member)) {
            case null -> Partners.NONE;
            case Partners partners -> partners;
            case UnlinkedPairs former -> Partners.of(former);
        };
    }

    /** Null unless the member's holds are in an earlier edition's form. */
    public @Nullable UnlinkedPairs formerOf(int member) {
        return stored(member) instanceof UnlinkedPairs former ? former : null;
    }

    public void set(int member, MemberHolds holds) {
        if (take(member) == null && holds instanceof Partners first && first.partners() > 0) {
            lastFirstHold = first.isLike(lastFirstHold) ? lastFirstHold : first;
            put(member, lastFirstHold);
        } else if (holds.partners() > 0) {
            put(member, holds);
        }
    }

    /** False if no member has a cut or a reservation in an earlier edition's form. */
    public boolean mayWait() {
        return waitingEnds > 0;
    }

    /** Of the held partners that the members list. */
    public long listBytes() {
        return listBytes;
    }

    long heldEnds() {
        return heldEnds;
    }

    long cutEnds() {
        return cutEnds;
    }

    /** How many members may have an intact pair. */
    int intactMembers() {
        return intactMembers;
    }

    /** How many have {@link Claimants}, with those of a twin. */
    int claimedMembers() {
        return claimedMembers;
    }

    Claimants claimantsOf(int member) {
        return stored(member) instanceof Partners partners ? partners.claimants() : Claimants.NONE;
    }

    /** Whether a member has brought a split along from another profile. */
    public boolean hasOwnSplits() {
        return membersWithOwnSplit > 0;
    }

    /** Keeps a member's last split as it passes between profiles whose own are as given. */
    void keepSplit(int member, long ofOldProfile, long ofNewProfile) {
        if (ofOldProfile != ofNewProfile && stored(member) instanceof Partners partners && partners.held() > 0) {
            set(
                    member,
                    partners.edit()
                            .setSplitAt(partners.splitAt(ofOldProfile), ofNewProfile)
                            .done());
        }
    }

    long sum(ToLongFunction<MemberHolds> count, IntPredicate ofMember) {
        long sum = 0;
        for (int member = 0; member < byMember.length; member++) {
            MemberHolds holds = byMember[member];
            sum += holds != null && ofMember.test(member) ? count.applyAsLong(holds) : 0;
        }
        return sum;
    }

    void endIntactCuts(IntPredicate ofMember) {
        for (int member = 0; member < byMember.length && intactMembers > 0; member++) {
            if (byMember[member] instanceof Partners partners
                    && partners.get(Partners.Count.INTACT_SINCE) != 0
                    && ofMember.test(member)) {
                set(member, partners.edit().set(Partners.Count.INTACT_SINCE, 0).done());
            }
        }
    }

    @Nullable
    MemberHolds stored(int member) {
        return member < byMember.length ? byMember[member] : null;
    }

    @Nullable
    MemberHolds take(int member) {
        MemberHolds holds = stored(member);
        if (holds != null) {
            byMember[member] = null;
            tally(holds, -1);
        }
        return holds;
    }

    void put(int member, @Nullable MemberHolds holds) {
        if (holds == null) {
            return;
        }
        if (member >= byMember.length) {
            byMember = Arrays.copyOf(byMember, Growth.capacity(byMember.length, member + 1));
        }
        byMember[member] = holds;
        tally(holds, 1);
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
        intactMembers = 0;
        claimedMembers = 0;
        membersWithOwnSplit = 0;
        waitingEnds = 0;
        contentBytes = 0;
        listBytes = 0;
    }

    void restore(ByteReader in, int profileSize, boolean withTimes, boolean withHistories) {
        for (int left = in.count(); left > 0; left--) {
            put(
                    ProfileRecord.readMember(in, profileSize),
                    withHistories ? Partners.read(in) : UnlinkedPairs.read(in, withTimes));
        }
    }

    /** How many have any. It is stored before them. */
    int members() {
        return members;
    }

    void writeTo(ByteWriter out, int from, int to, IntUnaryOperator numberOf, boolean withTimes) {
        for (int member = from; member < Math.min(to, byMember.length); member++) {
            MemberHolds holds = byMember[member];
            if (holds != null) {
                holds.writeTo(out.varint(numberOf.applyAsInt(member)), withTimes);
            }
        }
    }

    /** At least the bytes that {@link #writeTo} needs, apart from the count. */
    long contentBytes() {
        return contentBytes;
    }

    long heapBytes() {
        return contentBytes + (long) Integer.BYTES * byMember.length;
    }

    private void tally(MemberHolds holds, int sign) {
        members += sign;
        heldEnds += sign * holds.held();
        listBytes += (long) sign * holds.listBytes();
        contentBytes += (long) sign * holds.heapBytes();
        switch (holds) {
            case Partners partners -> {
                cutEnds += sign * partners.get(Partners.Count.CUTS);
                intactMembers += partners.get(Partners.Count.INTACT_SINCE) == 0 ? 0 : sign;
                claimedMembers += partners.claimants().isEmpty() ? 0 : sign;
                membersWithOwnSplit += partners.get(Partners.Count.OWN_SPLIT) == 0 ? 0 : sign;
            }
            case UnlinkedPairs former -> waitingEnds += sign * (former.cuts() + former.reservations());
        }
    }
}
