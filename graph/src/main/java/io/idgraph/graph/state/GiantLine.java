package io.idgraph.graph.state;

import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.Profile;
import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;

/**
 * The size above which a profile is kept at its tenant's home. Any other travels whole, there and back, in each epoch
 * that changes it. A profile crosses the line only when it is next changed, and no answer depends on its side.
 */
public final class GiantLine {
    private static final int UNSET = 0;

    // Keep the profiles of an event's 16 identifiers within one entry of the log, whatever their members are like. They
    // decide handles, so a change needs a new edition.
    private static final int PAIR_BYTES_MAX = 512 << 10;
    private static final int BYTES_PER_LINKED_PAIR = 16;

    private int size = UNSET;

    // Not stored: they only advise the home's leader.
    private long profilesSent;
    private long membersSent;

    GiantLine() {}

    public int size() {
        return isSet() ? size : Profile.GIANT_ABOVE;
    }

    /** Until it is, cuts make no twins: a log of version 1, which had none, must give the same handles again. */
    public boolean isSet() {
        return size != UNSET;
    }

    /** Every replica must do this at the same point of the log. The line is never above {@link Profile#GIANT_ABOVE}. */
    public void moveTo(int newSize) {
        size = Math.clamp(newSize, 1, Profile.GIANT_ABOVE);
    }

    /** The mean size of the profiles written to slices since the last call, or 0 if they had fewer members in all. */
    public long takeMeanSizeSent(long membersMin) {
        long mean = membersSent < membersMin ? 0 : membersSent / profilesSent;
        profilesSent = 0;
        membersSent = 0;
        return mean;
    }

    /** Whether its pairs make a profile too large to travel, however few members it has. */
    public static boolean isHeavy(Profile profile, Edition edition) {
        return edition.compareTo(Edition.SECOND) > 0
                && profile.holds().listBytes() + (long) BYTES_PER_LINKED_PAIR * profile.linkedPairs() > PAIR_BYTES_MAX;
    }

    public boolean allowsTwinOf(int members) {
        return isSet() && members > size;
    }

    void writeTo(ByteWriter out) {
        out.varint(size);
    }

    void restore(ByteReader in) {
        size = in.smallVarint();
    }

    /** Whether a profile that is being written goes to the home. */
    public boolean place(Profile profile, Edition edition) {
        if (profile.size() > size() || isHeavy(profile, edition)) {
            return true;
        }
        noteSent(profile.size());
        return false;
    }

    /** For a profile of this size that is written to a slice. */
    public void noteSent(int members) {
        profilesSent++;
        membersSent += members;
    }
}
