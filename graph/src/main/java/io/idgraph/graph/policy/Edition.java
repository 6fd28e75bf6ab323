package io.idgraph.graph.policy;

import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.identifier.PackedIdentifier;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Proof;
import io.idgraph.graph.profile.Tally;

/**
 * Which rules a tenant is under. A log holds events, not effects, so its entries before the upgrade must give for ever
 * what they gave when they were written. The ordinals are stored.
 */
public enum Edition {
    /** Of releases 0.1.0 and 0.2.0, in which hashes are types like any other, and there are no seen times. */
    FIRST {
        @Override
        public Kind kindOf(byte[] packed, int offset) {
            return PackedIdentifier.kind(packed, offset);
        }

        @Override
        public int count(Tally profile, Kind kind) {
            return profile.count(kind) - profile.countHashes(kind);
        }

        @Override
        int ownerOf(Profile profile) {
            int owner = profile.owner();
            for (int member = 0;
                    profile.countHashes(Kind.PHONE) > 0
                            && member < profile.members().slots();
                    member++) {
                owner = profile.has(member) && rank(profile, member) < rank(profile, owner) ? member : owner;
            }
            return owner;
        }
    },
    /** Of release 0.3.0, in which a held pair keeps no doubt or confirmation, and releases and unblocks ignore time. */
    SECOND,
    /** Of release 0.4.0, in which a browser may join any two things, and a block leaves waits and reservations. */
    THIRD,
    /** Of release 0.5.0. */
    FOURTH,
    /** Of release 0.5.1. */
    FIFTH,
    /** Of release 0.6.0. */
    SIXTH,
    SEVENTH;

    /** The newest. A cluster that may still have nodes of the last release keeps its tenants under the one before. */
    public static final Edition CURRENT = SEVENTH;

    public final boolean isAtLeast(Edition other) {
        return compareTo(other) >= 0;
    }

    /** Of a link, which is {@code vouched} if it came as confirmed. */
    public final Proof proofOf(boolean vouched) {
        return vouched ? Proof.SENDERS_WORD : isAtLeast(SIXTH) ? Proof.NONE : Proof.LATER_DAY;
    }

    /** What the identifier counts as. */
    public Kind kindOf(byte[] packed, int offset) {
        return PackedIdentifier.countsAs(packed, offset);
    }

    public final Kind kindOf(Profile profile, int member) {
        return kindOf(profile.members().array(), profile.members().offset(member));
    }

    /** The members that count as a built-in type. */
    public int count(Tally profile, Kind kind) {
        return profile.count(kind);
    }

    int ownerOf(Profile profile) {
        return isAtLeast(FOURTH) ? profile.seniors().owner() : profile.owner();
    }

    long rank(Profile profile, int member) {
        return isAtLeast(FOURTH) ? profile.seniors().rank(member) : profile.rank(member, kindOf(profile, member));
    }
}
