package io.idgraph.graph.draft;

import io.idgraph.graph.event.Event;
import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Flags;
import io.idgraph.graph.identifier.HashedEmails;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.History;
import io.idgraph.graph.profile.Marks;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.state.Home;

/** Creates an event's identifiers, merges their profiles, and saves those with what has changed. */
public final class Merger {
    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final HolderNotes holders;
    private final IgnoredTimes ignoredTimes;
    private final Changes.Writer changes;
    private final Work work;
    private final Steps steps;

    public Merger(Decision decision) {
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        holders = decision.holders();
        changes = decision.changes();
        work = decision.work();
        steps = decision.steps();
        ignoredTimes = new IgnoredTimes(home);
    }

    /** What a link or release does to each identifier, whatever becomes of its pairs. */
    public void seeEnds(EventCursor event) {
        boolean mayBeFast = event.is(Flags.UNSURE) && Marks.isDate(event.ts());
        boolean isCurrent = home.edition().isAtLeast(Edition.FOURTH);
        // Floors and horizons need the full time, or a redelivery would pass them. Earlier editions had neither.
        long ts = event.ts() - (mayBeFast && !isCurrent ? Event.UNSURE_AHEAD_MILLIS_MAX : 0);
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            see(end, ts);
            ignoredTimes.note(event, end);
            if (mayBeFast && isCurrent && end.kind.isPerson()) {
                profiles.willChange(end.draft());
                end.profile().setHistory(end.member, end.history() | History.SEEN_UNSURE);
            }
        }
    }

    /** The smaller profile moves into the larger, whichever keeps its ID. */
    public void merge(ProfileDraft a, ProfileDraft b, boolean aKeepsId) {
        merge(a, b, aKeepsId, false);
    }

    private void merge(ProfileDraft a, ProfileDraft b, boolean aKeepsId, boolean inSteps) {
        boolean aIsHost = a.isUnborn() != b.isUnborn() ? b.isUnborn() : a.profile.size() >= b.profile.size();
        ProfileDraft host = aIsHost ? a : b;
        ProfileDraft guest = aIsHost ? b : a;

        holders.beforeMerge(a, b);
        mergeIds(aKeepsId ? a : b, aKeepsId ? b : a);
        if (aKeepsId != aIsHost) {
            IdLineage surviving = guest.lineage;
            guest.lineage = host.lineage;
            host.lineage = surviving;
        }
        profiles.willChange(host);
        if (inSteps) {
            moveInSteps(guest, host);
            return;
        }
        if (!guest.isUnborn() && !guest.isTwinOf(host)) {
            profiles.dissolve(guest, host.handle);
            work.addEdgesSeen(guest.profile.linkedPairs());
            if (guest.isLive()) {
                home.spareGiant().offer(guest.profile);
            }
        }
        workspace.pour(guest, host);
    }

    /** Whether so many members would have to move that the merge should go {@linkplain #mergeInSteps in steps}. */
    public static boolean isLong(ProfileDraft a, ProfileDraft b) {
        return Math.min(a.profile.size(), b.profile.size()) > Steps.ITEMS_PER_STEP && !a.isTwinOf(b);
    }

    /** Adds the steps of a merge. All the rest of the event must come in later steps. */
    public void mergeInSteps(ProfileDraft a, ProfileDraft b, boolean aKeepsId) {
        merge(a, b, aKeepsId, true);
    }

    private void moveInSteps(ProfileDraft guest, ProfileDraft host) {
        profiles.sliceOf(guest.handle).deleteProfile(guest.handle);
        steps.forRanges(
                guest.profile.members().slots(),
                (from, to) -> profiles.relabel(guest.profile, from, to, guest.handle, host.handle));
        workspace.pourInSteps(guest, host, steps, work);
        if (guest.isLive()) {
            steps.once(() -> home.spareGiant().offer(guest.profile));
        }
    }

    /** Gives a stored profile a new ID when it is saved. The old one redirects. */
    public void renewId(ProfileDraft draft) {
        profiles.redirectId(draft);
        draft.lineage.renew(draft.profile);
    }

    public void save() {
        long position = home.counters().position;
        int changeBytes = changes.byteSize();
        for (int i = 0; i < workspace.draftCount(); i++) {
            ProfileDraft draft = workspace.draft(i);
            boolean created = draft.isUnborn();
            if (created || draft.lineage.gainedCount > 0) {
                draft.profile.setVersion(position);
            }
            profiles.save(draft);
            if (created) {
                changes.created(position, draft.profile);
            } else if (draft.lineage.gainedCount > 0) {
                IdLineage lineage = draft.lineage;
                changes.grownOrMerged(
                        position,
                        lineage.formerIds,
                        lineage.id,
                        lineage.gainedCount,
                        lineage.gained,
                        lineage.replacedHashes);
            }
        }
        work.addBytes(changes.byteSize() - changeBytes);
        for (int i = 0; i < workspace.endCount(); i++) {
            profiles.indexIfNew(workspace.end(i));
        }
    }

    private void see(End end, long ts) {
        if (!end.exists()) {
            workspace.create(end, home.counters().identifiers++);
            if (home.mayRemove()) {
                home.erasures().noteCreated(end.array, end.offset);
            }
            if (HashedEmails.isAddress(end.array, end.offset)) {
                home.blocklist().learnAddress(end.key, end.array, end.offset, end.length);
            }
        } else if (end.differsFromMember()) {
            learnAddress(end);
        }
        if (home.edition() != Edition.FIRST
                && (end.draft().isUnborn() || ts > end.profile().seen(end.member))) {
            profiles.willChange(end.draft());
            end.profile().raiseSeen(end.member, ts);
        }
    }

    private void learnAddress(End end) {
        profiles.willChange(end.draft());
        work.addBytes(end.profile().members().byteSize());
        end.profile().respell(end.member, end.array, end.offset, end.length);
        end.draft().lineage.gainAddress(end.identifier());
        home.blocklist().learnAddress(end.key, end.array, end.offset, end.length);
        home.busiestHubs().rename(end.profile().age(end.member), end.identifier());
    }

    private void mergeIds(ProfileDraft survivor, ProfileDraft loser) {
        if (!loser.isUnborn()) {
            profiles.redirectId(loser);
        }
        if (!survivor.isUnborn()) {
            survivor.lineage.gain(loser.lineage, loser.profile);
        }
    }
}
