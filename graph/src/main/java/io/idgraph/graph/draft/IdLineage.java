package io.idgraph.graph.draft;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.identifier.Kind;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.wire.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * A public ID, and what it has gained in the current event. It is kept apart from the profile because in a merge the
 * larger profile takes in the smaller, whichever of the two IDs survives.
 */
public final class IdLineage {
    private static final long NO_OWNER = -1;
    private static final int GAINED_BYTES_KEPT_MAX = 16 << 10;

    /** This ID and those merged into it. */
    final LongArrayList formerIds = new LongArrayList(2);
    /** The identifiers that have this ID now and did not before, end to end. */
    ByteWriter gained = new ByteWriter();

    /** The hashes whose addresses the event has brought. */
    final List<Identifier> replacedHashes = new ArrayList<>(0);

    public int gainedCount;
    long id;
    /** The age of the owner that the ID table has for this ID. */
    long recordedOwnerAge;
    /** Whether that table may still have the owner under an earlier policy. A change of policy writes to no profile. */
    boolean mayBeRecordedOtherwise;
    /** The size under which the ID may be among the largest profiles. */
    int recordedSize;
    /** The rank of the owner that was showing the ID before the event. */
    public long ownerRank;

    public void startFrom(Profile profile, Limits limits) {
        Edition edition = limits.edition();
        startNew();
        id = profile.id();
        formerIds.add(id);
        // A hashed phone may have been the owner until the upgrade, which wrote nothing.
        boolean inDoubt =
                (edition == Edition.SECOND || edition == Edition.THIRD) && profile.countHashes(Kind.PHONE) > 0;
        recordedOwnerAge = inDoubt ? NO_OWNER : profile.age(limits.ownerOf(profile));
        recordedSize = profile.size();
        ownerRank = limits.ownerRank(profile);
        mayBeRecordedOtherwise =
                edition.isAtLeast(Edition.SEVENTH) && profile.seniors().hasRivalOwners();
    }

    void startNew() {
        dropId();
        formerIds.clear();
        replacedHashes.clear();
    }

    /** All members move to an ID that is yet to be given. */
    void renew(Profile profile) {
        dropId();
        profile.writeMembers(gained);
        gainedCount = profile.size();
    }

    private void dropId() {
        id = ProfileIds.NONE;
        recordedOwnerAge = NO_OWNER;
        mayBeRecordedOtherwise = false;
        recordedSize = 0;
        ownerRank = Long.MAX_VALUE;
        gained.resize(0);
        gainedCount = 0;
    }

    public void gainAddress(Identifier address) {
        address.writeTo(gained);
        gainedCount++;
        replacedHashes.add(address.canonical());
    }

    /** A lost ID never comes back within an event, so all members of the losing side have moved for good. */
    public void gain(IdLineage lost, Profile lostProfile) {
        for (int i = 0; i < lost.formerIds.size(); i++) {
            formerIds.add(lost.formerIds.getLong(i));
        }
        // A giant can lose its ID fifteen times in one event, and each loser would keep a copy of its members.
        if (lost.gained.size() > GAINED_BYTES_KEPT_MAX) {
            lost.gained = new ByteWriter();
        }
        lostProfile.writeMembers(gained);
        gainedCount += lostProfile.size();
        replacedHashes.addAll(lost.replacedHashes);
    }
}
