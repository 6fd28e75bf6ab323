package io.idgraph.graph.draft;

import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.IdentifierList;
import io.idgraph.graph.profile.PackedProfile;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.slice.ProfileReader;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.slice.Table;
import io.idgraph.graph.state.Counters;
import io.idgraph.graph.state.GiantLine;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.TopList;
import io.idgraph.wire.ByteWriter;

/** Writes drafts back, and keeps the index, the ID table and the tenant's totals in step with them. */
public final class ProfileStore {
    private final Home home;
    private final Slice slice;
    private final Work work;
    private final ByteWriter record;
    private final long[] indexKeys;
    /** Identifiers of this age and above are born in the current event, and are not in the index yet. */
    private long firstNewAge;

    public ProfileStore(Home home, Slice slice, Work work, DraftBuffers buffers) {
        record = buffers.record;
        indexKeys = buffers.indexKeys;
        this.home = home;
        this.slice = slice;
        this.work = work;
    }

    public Slice sliceOf(long handle) {
        return home.giantsOr(slice, handle);
    }

    public void beginEvent() {
        firstNewAge = home.counters().identifiers;
    }

    void countUnpacking(ProfileReader reader) {
        work.addUnpacking(reader.takeUnpackedBytes());
    }

    /** Returns false after a step of copying one of the event's giants for an open scan, if more are needed. */
    public boolean prepareGiants(Workspace workspace) {
        for (int i = 0; i < workspace.draftCount(); i++) {
            ProfileDraft draft = workspace.draft(i);
            if (!draft.isUnborn()
                    && Slice.isGiant(draft.handle)
                    && !home.giants().prepareForChange(draft.handle)) {
                work.addStepOfCopy();
                return false;
            }
        }
        return true;
    }

    /** Must come before any change to a draft's profile, so that open scans can keep what a live one was. */
    public void willChange(ProfileDraft draft) {
        if (!draft.changed && draft.isLive()) {
            sliceOf(draft.handle).beforeChange(draft.handle);
        }
        draft.changed = true;
    }

    /** Gives the members of a profile from before the upgrade their seen times. No redelivery can be later. */
    public void giveSeenTimes(ProfileDraft draft) {
        if (home.edition() != Edition.FIRST && !draft.profile.hasSeen()) {
            willChange(draft);
            for (int member = 0; member < draft.profile.members().slots(); member++) {
                draft.profile.raiseSeen(member, home.policy().seenBeforeUpgrade());
            }
        }
    }

    /** Has a profile saved, and so brought to the home, if an earlier edition left it in a slice though it is heavy. */
    public void liftIfHeavy(ProfileDraft draft) {
        if (!draft.isUnborn() && !Slice.isGiant(draft.handle) && GiantLine.isHeavy(draft.profile, home.edition())) {
            willChange(draft);
        }
    }

    /** Stores a draft if it has changed. Its member numbers mean nothing afterwards. */
    public void save(ProfileDraft draft) {
        if (!draft.changed) {
            return;
        }
        Profile profile = draft.profile;
        boolean giant = profile.twin() != null || home.giantLine().place(profile, home.edition());
        if (draft.isUnborn()) {
            draft.handle = home.counters().newHandle(giant);
        } else if (Slice.isGiant(draft.handle) != giant) {
            long handle = Counters.handleAcrossGiantLine(draft.handle);
            dissolve(draft, handle);
            draft.handle = handle;
        }
        recordId(draft.lineage, profile);
        store(draft, profile.needsCompacting() ? profile.copy() : profile);
    }

    private void store(ProfileDraft draft, Profile profile) {
        if (PackedProfile.fits(profile)) {
            record.resize(0);
            profile.writeTo(record);
            sliceOf(draft.handle).putProfile(draft.handle, record.array(), 0, record.size());
        } else {
            sliceOf(draft.handle).putProfile(draft.handle, profile.equals(draft.spare) ? profile.copy() : profile);
        }
    }

    /** Adds an end to the index if it was born in this event. Its draft must have been saved. */
    public void indexIfNew(End end) {
        if (end.exists() && end.profile().age(end.member) >= firstNewAge) {
            slice.addToIndex(end.key, end.draft().handle);
        }
    }

    /** Deletes a draft's record and points its members at another handle. */
    public void dissolve(ProfileDraft draft, long newHandle) {
        sliceOf(draft.handle).deleteProfile(draft.handle);
        relabel(draft.profile, 0, draft.profile.members().slots(), draft.handle, newHandle);
    }

    /** Points the members with these numbers at another handle. */
    void relabel(Profile profile, int firstMember, int endMember, long from, long to) {
        IdentifierList members = profile.members();
        for (int member = firstMember; member < endMember; ) {
            int count = 0;
            for (; member < endMember && count < indexKeys.length; member++) {
                if (!members.isHole(member) && profile.age(member) < firstNewAge) {
                    indexKeys[count++] = members.hash(member);
                }
            }
            if (count > 1) {
                slice.touch(Table.INDEX, indexKeys, count);
            }
            for (int i = 0; i < count; i++) {
                slice.moveInIndex(indexKeys[i], from, to);
            }
            work.addMembersMoved(count);
        }
    }

    /** Has the ID follow the owner under the present policy. It must come before a cut or a merge can part the two. */
    public void settleOwner(ProfileDraft draft) {
        IdLineage lineage = draft.lineage;
        if (lineage.mayBeRecordedOtherwise) {
            int owner = draft.profile.memberAged(lineage.recordedOwnerAge);
            slice.putId(lineage.id, draft.profile.members().hash(owner), lineage.recordedOwnerAge);
        }
    }

    /** Ends an ID's life in a merge. From now on it follows its recorded owner. */
    public void redirectId(ProfileDraft draft) {
        settleOwner(draft);
        if (home.edition().isAtLeast(Edition.FOURTH)) {
            willChange(draft);
            draft.profile.formerIds().add(draft.profile.memberAged(draft.lineage.recordedOwnerAge), draft.lineage.id);
        }
        retireId(draft.lineage);
    }

    /** Ends a draft's ID for good. What is left of the draft gets a new one when it is saved. */
    public void endId(ProfileDraft draft) {
        slice.deleteId(draft.lineage.id);
        retireId(draft.lineage);
        draft.lineage.startNew();
    }

    /** Takes a member that has no edges out of its profile and the index, and ends the IDs that redirect to it. */
    public void remove(End end) {
        willChange(end.draft());
        for (long id : end.profile().formerIds().of(end.member)) {
            slice.deleteId(id);
        }
        slice.removeFromIndex(end.key, end.draft().handle);
        end.profile().remove(end.member);
        end.draft = null;
        home.counters().removedIdentifiers++;
        home.counters().lastRemoval = home.position();
        work.addRecordWritten();
    }

    /** For a draft that has no members left. */
    public void delete(ProfileDraft draft) {
        sliceOf(draft.handle).deleteProfile(draft.handle);
    }

    private void retireId(IdLineage lineage) {
        home.largestProfiles().remove(lineage.id, lineage.recordedSize);
        home.counters().profiles--;
    }

    void giveId(IdLineage lineage, long id) {
        lineage.id = id;
        home.counters().profiles++;
    }

    private void recordId(IdLineage lineage, Profile profile) {
        if (lineage.id == ProfileIds.NONE) {
            giveId(lineage, home.counters().newId());
        }
        profile.setId(lineage.id);
        recordOwner(lineage, profile);
        if (profile.size() != lineage.recordedSize) {
            TopList largest = home.largestProfiles();
            largest.remove(lineage.id, lineage.recordedSize);
            if (largest.admits(profile.size())) {
                IdentifierList members = profile.members();
                largest.put(
                        lineage.id,
                        profile.size(),
                        members.array(),
                        members.offset(home.limits().ownerOf(profile)));
            }
        }
    }

    public void recordOwner(IdLineage lineage, Profile profile) {
        int owner = home.limits().ownerOf(profile);
        long age = profile.age(owner);
        if (age != lineage.recordedOwnerAge) {
            slice.putId(lineage.id, profile.members().hash(owner), age);
        }
    }
}
