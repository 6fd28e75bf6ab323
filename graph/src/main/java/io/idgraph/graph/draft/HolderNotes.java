package io.idgraph.graph.draft;

import io.idgraph.graph.event.EventCursor;
import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.policy.Limits;
import io.idgraph.graph.profile.FormerHolders;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.state.Home;

/** Adds to the {@link FormerHolders} of the members whose profile gets another owner. A browser is nobody, and holds none. */
public final class HolderNotes {
    private final Home home;
    private final ProfileStore profiles;
    private final Work work;

    /** When the current event happened. */
    private long ts;

    HolderNotes(Home home, ProfileStore profiles, Work work) {
        this.home = home;
        this.profiles = profiles;
        this.work = work;
    }

    public void begin(EventCursor event) {
        ts = switch (event.op()) {
            case LINK, RELEASE, UNLINK, ERASE -> event.ts();
            // The system sends most of these, and their times are marks, horizons or 0.
            default -> Math.max(event.ts(), home.eventTimes().present());
        };
    }

    void beforeMerge(ProfileDraft a, ProfileDraft b) {
        if (!areKept()) {
            return;
        }
        Limits limits = home.limits();
        ProfileDraft lesser = limits.ownerRank(a.profile) < limits.ownerRank(b.profile) ? b : a;
        // If its owner has come in this very event, its members have noted the one before.
        long rank = lesser.lineage.ownerRank;
        if (lesser.profile.size() > 1 && limits.ownerRank(lesser.profile) == rank && !Seniors.isABrowsers(rank)) {
            profiles.willChange(lesser);
            lesser.profile.formerHolders().noteMerge(lesser.profile, limits.ownerOf(lesser.profile), ts);
            work.addEdgesSeen(lesser.profile.size());
        }
    }

    /** For a piece of a profile whose owner had this rank, and is not in the piece. */
    void afterParting(Profile piece, long ownerRank) {
        if (areKept() && !Seniors.isABrowsers(ownerRank)) {
            piece.formerHolders()
                    .noteParting(piece, Seniors.ageIn(ownerRank), home.limits().ownerOf(piece), ts);
            work.addEdgesSeen(piece.size());
        }
    }

    private boolean areKept() {
        return home.edition().isAtLeast(Edition.SEVENTH);
    }
}
