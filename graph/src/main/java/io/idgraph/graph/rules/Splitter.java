package io.idgraph.graph.rules;

import io.idgraph.graph.identifier.Identifier;
import io.idgraph.graph.profile.Pieces;
import io.idgraph.graph.profile.Profile;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;

/**
 * Turns a profile that has lost edges into its pieces. About the largest piece keeps the record and the handle, so only
 * the others are moved; the owner's piece keeps the ID, whatever its size.
 */
final class Splitter {
    private static final int MEMBERS_PER_STEP = 512;

    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final Changes.Writer changes;
    private final Work work;
    private final Draft leaving;
    private final Steps steps;
    private boolean endsTogether;

    Splitter(Decision decision, Steps steps) {
        this.steps = steps;
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        changes = decision.changes();
        work = decision.work();
        leaving = new Draft(home.keys());
    }

    void beginEvent() {
        endsTogether = false;
    }

    /** Whether some two of the event's identifiers have ended up in one profile. */
    boolean endsAreTogether() {
        return endsTogether;
    }

    void splitAndSave(Draft draft, IntList looseEnds) {
        Pieces pieces = new Pieces(draft.profile, looseEnds);
        steps.until(() -> {
            boolean allFound = pieces.search();
            work.addEdgesSeen(pieces.takeEdgesSeen());
            return allFound;
        });
        steps.once(() -> split(draft, pieces));
    }

    private void split(Draft draft, Pieces pieces) {
        List<IntList> found = pieces.leaving();
        if (found.isEmpty()) {
            profiles.save(draft);
            endsTogether |= countEnds(draft) > 1;
            return;
        }
        long ownerRank = draft.profile.ownerRank();
        changes.beginSplit(home.counters.position, draft.lineage.id);
        steps.repeat(found.size(), i -> splitOff(draft, pieces, found.get(i), ownerRank));
        steps.once(() -> {
            draft.profile.replaceLostOwner();
            savePiece(draft, draft.profile.ownerRank() == ownerRank);
            changes.endSplit();
            endsTogether |= countEnds(draft) > 1;
        });
    }

    private void splitOff(Draft draft, Pieces pieces, IntList members, long ownerRank) {
        leaving.openEmpty();
        if (members.size() > Profile.GIANT_ABOVE) {
            leaving.profile = home.spareGiant.take(members.size());
        }
        pieces.moveMembers(members, leaving.profile);
        steps.repeat(Math.ceilDiv(members.size(), MEMBERS_PER_STEP), step -> {
            int end = Math.min(members.size(), (step + 1) * MEMBERS_PER_STEP);
            for (int i = step * MEMBERS_PER_STEP; i < end; i++) {
                pieces.moveEdges(members.getInt(i), leaving.profile);
            }
            work.addEdgesSeen(pieces.takeEdgesSeen());
        });
        steps.once(() -> saveLeaving(draft, ownerRank));
    }

    private void saveLeaving(Draft draft, long ownerRank) {
        endsTogether |= releaseMovedEnds(draft) > 1;
        boolean keepsId = leaving.profile.ownerRank() == ownerRank;
        if (keepsId) {
            Lineage owners = draft.lineage;
            draft.lineage = leaving.lineage;
            leaving.lineage = owners;
        }
        savePiece(leaving, keepsId);
        profiles.relabel(leaving.profile, draft.handle, leaving.handle);
    }

    private void savePiece(Draft piece, boolean keepsId) {
        Profile profile = piece.profile;
        profile.setVersion(home.counters.position);
        queueForRepair(profile);
        profiles.save(piece);
        work.addRecordWritten();
        if (!keepsId) {
            changes.splitOff(profile);
        }
    }

    private void queueForRepair(Profile piece) {
        if (!home.policy().autoRepair() || piece.holds().heldEnds() == 0) {
            return;
        }
        Identifier owner = piece.members().get(piece.owner());
        if (!home.blocklist().isBlocked(owner)) {
            piece.setSplitAt(home.counters.position);
            home.repairs().add(new RepairQueue.Piece(owner, home.counters.position));
        }
    }

    /** Detaches the event's identifiers that have just left this profile, and returns how many they are. */
    private int releaseMovedEnds(Draft draft) {
        int moved = 0;
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            if (draft.equals(end.draft) && draft.profile.members().isHole(end.member)) {
                end.draft = null;
                moved++;
            }
        }
        return moved;
    }

    private int countEnds(Draft draft) {
        int count = 0;
        for (int i = 0; i < workspace.endCount(); i++) {
            count += draft.equals(workspace.end(i).draft) ? 1 : 0;
        }
        return count;
    }
}
