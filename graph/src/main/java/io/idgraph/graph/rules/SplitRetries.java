package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.state.Home;
import io.idgraph.graph.state.RepairTask;
import java.util.List;

/** Tells automatic repair of the pieces of splits, whose held pairs may link now. */
final class SplitRetries {
    /** A larger piece is queued for repair without a look at its held partners. */
    private static final int MEMBERS_SCREENED_MAX = 64;

    private final Home home;

    SplitRetries(Home home) {
        this.home = home;
    }

    /** The task of a split that still waits names only one of the pieces that a part or a removal makes of its profile. */
    void passOnEarlierSplit(Profile piece, long splitAt) {
        piece.setSplitAt(splitAt);
        if (splitAt >= home.repairs().retries().earliest()) {
            queue(piece, splitAt);
        }
    }

    void queue(Profile piece, long position) {
        if (!home.policy().autoRepair() || piece.heldEnds() == 0) {
            return;
        }
        Identifier owner = piece.members().get(piece.seniors().owner());
        if (!home.blocklist().isBlocked(owner) && !holdsOnlyBlocked(piece)) {
            piece.setSplitAt(position);
            home.repairs().retries().add(new RepairTask(RepairTask.Cause.SPLIT, owner, position));
        }
    }

    /** Most pieces of a blocked hub do, and its unblock will retry those pairs. */
    private boolean holdsOnlyBlocked(Profile piece) {
        if (piece.size() > MEMBERS_SCREENED_MAX) {
            return false;
        }
        long blocked = 0;
        for (int member = 0; member < piece.members().slots(); member++) {
            List<Identifier> listed =
                    piece.has(member) ? piece.holds().of(member).listed() : List.of();
            for (Identifier partner : listed) {
                blocked += home.blocklist().isBlocked(partner) ? 1 : 0;
            }
        }
        return blocked == piece.heldEnds();
    }
}
