package io.idgraph.graph.draft;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.event.Op;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.profile.FormerHolders;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.profile.Standing;
import io.idgraph.graph.state.Home;

/** Adds to the {@link FormerHolders} of the members whose profile gets another owner. A browser is nobody, and holds none. */
public final class HolderNotes {
    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final Work work;

    /** When the current event happened. */
    private long ts;

    HolderNotes(Home home, Workspace workspace, ProfileStore profiles, Work work) {
        this.home = home;
        this.workspace = workspace;
        this.profiles = profiles;
        this.work = work;
    }

    /** Once the event is in the workspace. */
    public void begin(EventCursor event) {
        ts = switch (event.op()) {
            case LINK, RELEASE, UNLINK, ERASE -> event.ts();
            // The system sends most of these, and their times are marks, horizons or 0.
            default -> Math.max(event.ts(), home.eventTimes().present());
        };
        if (areKept() && (event.op() == Op.UNLINK || event.op() == Op.HOLD)) {
            for (int i = 0; i < workspace.endCount(); i++) {
                for (int j = 0; j < workspace.endCount(); j++) {
                    beforeCut(workspace.end(i), workspace.end(j));
                }
            }
        }
    }

    void beforeMerge(ProfileDraft a, ProfileDraft b) {
        if (!areKept()) {
            return;
        }
        Limits limits = home.limits();
        ProfileDraft lesser = limits.ownerRank(a.profile) < limits.ownerRank(b.profile) ? b : a;
        // If its owner has come in this very event, its members have noted the one before.
        if (lesser.profile.size() > 1 && limits.ownerRank(lesser.profile) == lesser.lineage.ownerRank) {
            profiles.willChange(lesser);
            afterParting(lesser.profile, lesser.lineage.ownerRank);
        }
    }

    /** For a profile that is being changed, and whose owner had this rank. */
    void afterParting(Profile piece, long ownerRank) {
        if (areKept() && !Seniors.isABrowsers(ownerRank)) {
            piece.formerHolders().addToAll(piece, Seniors.ageIn(ownerRank), ts);
            work.addEdgesSeen(piece.size());
        }
    }

    /** Where nobody is known by more than a phone, taking a pair back is the only sign that its ends have changed hands. */
    private void beforeCut(End end, End other) {
        if (end.equals(other) || !end.sharesProfileWith(other) || end.isAlias() || other.isAlias()) {
            return;
        }
        Profile profile = end.profile();
        int owner = home.limits().ownerOf(profile);
        Standing standing = home.limits()
                .ranking()
                .standingOf(profile.members().array(), profile.members().offset(owner));
        if (!standing.isAbove(Standing.WEAK)) {
            profiles.willChange(end.draft());
            profile.formerHolders().add(profile, end.member, other.age(), ts);
        }
    }

    private boolean areKept() {
        return home.edition().isAtLeast(Edition.SEVENTH);
    }
}
