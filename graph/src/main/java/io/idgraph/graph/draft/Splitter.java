package io.idgraph.graph.draft;

import io.idgraph.graph.policy.Edition;
import io.idgraph.graph.profile.PieceRanks;
import io.idgraph.graph.profile.Pieces;
import io.idgraph.graph.profile.Profile;
import io.idgraph.graph.profile.ProfileIds;
import io.idgraph.graph.profile.Seniors;
import io.idgraph.graph.result.Changes;
import io.idgraph.graph.slice.Slice;
import io.idgraph.graph.state.Home;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Turns a profile that has lost edges into its pieces. About the largest piece keeps the record and the handle, so only
 * the others are moved; the owner's piece keeps the ID, whatever its size.
 */
public final class Splitter {
    private static final int EDGES_PER_STEP = 128;
    private static final long NO_HEIR = -1;

    private final Home home;
    private final Workspace workspace;
    private final ProfileStore profiles;
    private final HolderNotes holders;
    private final Changes.Writer changes;
    private final Work work;
    private final ProfileDraft leaving;
    private final Steps steps;
    /** The members that lost an edge, by profile. */
    private final Map<ProfileDraft, LooseEnds> looseEnds = new LinkedHashMap<>();

    /** The members that have been removed, by profile. */
    private final Map<ProfileDraft, Changes.Removed> removed = new LinkedHashMap<>();

    private PieceWatcher watcher = (_, _) -> {};
    /** Of the member whom the ID of the profile that is being split follows, or followed last. */
    private long holderRank;

    private boolean endsTogether;
    private boolean onlyAliasesLeave;

    /** Hears of each piece just before it is saved. */
    public interface PieceWatcher {
        void pieceMade(Profile piece, ProfileDraft source);
    }

    /** Each member once, in the order in which they came loose. */
    private static final class LooseEnds {
        final IntArrayList members = new IntArrayList();
        final BitSet known = new BitSet();
    }

    public Splitter(Decision decision) {
        steps = decision.steps();
        home = decision.home();
        workspace = decision.workspace();
        profiles = decision.profiles();
        holders = decision.holders();
        changes = decision.changes();
        work = decision.work();
        leaving = new ProfileDraft(home);
    }

    /** Notes that the end has lost an edge. */
    public void loosen(End end) {
        LooseEnds loose = looseEnds.computeIfAbsent(end.draft(), _ -> new LooseEnds());
        if (!loose.known.get(end.member)) {
            loose.known.set(end.member);
            loose.members.add(end.member);
        }
    }

    /** Adds the steps that remove all of an end's edges. */
    public void isolate(End end) {
        steps.until(() -> {
            int count = end.profile().edges().removeSomeOf(end.member, EDGES_PER_STEP);
            work.addEdgesSeen(count);
            return count < EDGES_PER_STEP;
        });
    }

    /** Takes an end that has lost all its edges out of its profile. */
    public void remove(End end) {
        removed.computeIfAbsent(end.draft(), _ -> new Changes.Removed())
                .add(
                        end.profile().members().get(end.member),
                        end.profile().formerIds().of(end.member));
        profiles.remove(end);
    }

    /** Adds the steps that split each of the event's profiles once, after all its edges have been removed. */
    public void splitAndSaveAll(PieceWatcher pieceWatcher) {
        watcher = pieceWatcher;
        endsTogether = false;
        steps.repeat(workspace.draftCount(), i -> {
            ProfileDraft draft = workspace.draft(i);
            LooseEnds loose = looseEnds.remove(draft);
            IntList members = loose == null ? new IntArrayList() : loose.members;
            Changes.Removed gone = removed.remove(draft);
            if (gone == null) {
                findPieces(draft, members, pieces -> split(draft, pieces, members));
            } else {
                members.removeIf((int member) -> !draft.profile.has(member));
                shrink(draft, members, gone);
            }
        });
    }

    /** For a {@link PieceWatcher}: whether the profile would have stayed whole if it had no aliases. */
    public boolean onlyAliasesLeave() {
        return onlyAliasesLeave;
    }

    /** Whether some two of the event's identifiers have ended up in one profile. */
    public boolean endsAreTogether() {
        return endsTogether;
    }

    private void findPieces(ProfileDraft draft, IntList loose, Consumer<Pieces> taker) {
        Pieces pieces = new Pieces(draft.profile, loose);
        steps.until(() -> {
            boolean allFound = pieces.search();
            work.addEdgesSeen(pieces.takeEdgesSeen());
            return allFound;
        });
        steps.once(() -> taker.accept(pieces));
    }

    /** A removed owner's ID passes only to a member of its class, so that no browser inherits a person's. */
    private void shrink(ProfileDraft draft, IntList loose, Changes.Removed gone) {
        Profile profile = draft.profile;
        profile.replaceLostOwner();
        long heir = profile.size() == 0 ? NO_HEIR : home.limits().ownerRank(profile);
        boolean keepsId = heir != NO_HEIR && Seniors.areOfOneClass(heir, draft.lineage.ownerRank);
        holderRank = keepsId ? heir : draft.lineage.ownerRank;
        changes.beginRemoval(home.position(), draft.lineage.id, keepsId, gone);
        if (!keepsId) {
            profiles.endId(draft);
        }
        if (profile.size() == 0) {
            profiles.delete(draft);
            changes.endSplit();
        } else {
            findPieces(draft, loose, pieces -> savePieces(draft, pieces, keepsId ? heir : NO_HEIR));
        }
    }

    /** Moves one twin out to a record of its own, as its cut would have. No answer changes. The workspace is spoilt. */
    public void separate(ProfileDraft draft) {
        Profile one = draft.profile;
        Profile other = Objects.requireNonNull(one.twin());
        boolean oneLeaves = one.size() == other.size() ? one.id() > other.id() : one.size() < other.size();
        Profile leaver = oneLeaves ? one : other;
        Profile stayer = oneLeaves ? other : one;
        IntList members = new IntArrayList(leaver.size());
        steps.forRanges(leaver.members().slots(), (from, to) -> {
            IntStream.range(from, to).filter(leaver::has).forEach(members::add);
            work.addEdgesSeen(to - from);
        });
        steps.once(() -> moveTwinOut(draft, stayer, leaver, members));
    }

    private void moveTwinOut(ProfileDraft draft, Profile stayer, Profile leaver, IntList members) {
        draft.openStored(draft.handle, stayer);
        profiles.willChange(draft);
        leaving.openEmpty();
        leaving.lineage.startFrom(leaver, home.limits());
        stayer.takeBackTwin();
        moveOut(new Pieces(stayer, IntList.of()), members);
        findOwnersOfGiant(leaving);
        steps.once(() -> {
            leaving.profile.setVersion(leaver.version());
            leaving.profile.setSplitAt(leaver.splitAt());
            profiles.save(leaving);
            relabelLeaving(draft);
        });
        findOwnersOfGiant(draft);
        steps.once(() -> {
            stayer.replaceLostOwner();
            profiles.save(draft);
        });
    }

    private void split(ProfileDraft draft, Pieces pieces, IntList loose) {
        if (pieces.leavingCount() == 0) {
            profiles.save(draft);
            endsTogether |= countEnds(draft) > 1;
            return;
        }
        Profile profile = draft.profile;
        onlyAliasesLeave = profile.aliases() > 0
                && loose.intStream()
                                .filter(member -> profile.isAlias(member)
                                        && profile.edges().degree(member) == 0)
                                .count()
                        >= pieces.leavingCount();
        changes.beginSplit(home.counters().position, draft.lineage.id);
        holderRank = home.limits().ownerRank(draft.profile);
        savePieces(draft, pieces, holderRank);
    }

    /**
     * The piece whose owner has this rank keeps the ID. A replay of the log may store a profile in another way, and must give
     * each other piece the same ID, so those go by rank, and the owner's goes unused. One new piece needs only the next ID,
     * and earlier editions gave them out as the pieces were saved.
     */
    private void savePieces(ProfileDraft draft, Pieces pieces, long ownerRank) {
        if (pieces.leavingCount() <= (ownerRank == NO_HEIR ? 0 : 1)
                || home.edition().compareTo(Edition.FOURTH) < 0) {
            savePieces(draft, pieces, ownerRank, _ -> ProfileIds.NONE);
            return;
        }
        PieceRanks ranks = pieces.ranks();
        steps.until(() -> {
            work.addMembersMoved(Math.min(pieces.leavingCount(), PieceRanks.ITEMS_PER_STEP));
            return ranks.advance();
        });
        long first = home.counters().newIds(pieces.leavingCount() + 1);
        savePieces(draft, pieces, ownerRank, piece -> first + ranks.of(piece));
    }

    private void savePieces(ProfileDraft draft, Pieces pieces, long ownerRank, IntToLongFunction ids) {
        steps.repeat(
                pieces.leavingCount(), i -> splitOff(draft, pieces, pieces.leaving(i), ownerRank, ids.applyAsLong(i)));
        if (draft.profile.isGiant()) {
            findOwnersOfGiant(draft);
        }
        steps.once(() -> {
            draft.profile.replaceLostOwner();
            savePiece(
                    draft,
                    draft,
                    home.limits().ownerRank(draft.profile) == ownerRank,
                    ids.applyAsLong(pieces.leavingCount()));
            changes.endSplit();
            endsTogether |= countEnds(draft) > 1;
        });
    }

    private void splitOff(ProfileDraft draft, Pieces pieces, IntList members, long ownerRank, long reservedId) {
        leaving.openEmpty();
        if (pieces.leavingCount() == 1 && mayBeTwins(draft, members.size())) {
            leaveAsTwin(draft, members);
        } else {
            moveOut(pieces, members);
        }
        if (members.size() > Profile.GIANT_ABOVE) {
            findOwnersOfGiant(leaving);
        }
        steps.once(() -> saveLeaving(draft, ownerRank, reservedId));
    }

    /** In steps, so that whoever asks next need not look for them at one stroke. */
    private void findOwnersOfGiant(ProfileDraft draft) {
        steps.once(() -> {
            Profile giant = draft.profile;
            if (giant.hasLostOwner() || !giant.seniors().knowsOwner()) {
                steps.forRanges(giant.members().slots(), EDGES_PER_STEP, (from, to) -> {
                    giant.findOwners(from, to);
                    work.addEdgesSeen(to - from);
                });
            }
        });
    }

    private boolean mayBeTwins(ProfileDraft draft, int leavingSize) {
        // The copy that a packed profile needs would close the holes of a removal, and so renumber the members.
        return Slice.isGiant(draft.handle)
                && home.counters().lastRemoval != home.position()
                && home.giantLine().allowsTwinOf(Math.min(leavingSize, draft.profile.size() - leavingSize));
    }

    private void leaveAsTwin(ProfileDraft draft, IntList members) {
        if (!draft.isLive()) {
            draft.profile = draft.profile.copy();
        }
        BitSet set = new BitSet(draft.profile.members().slots());
        members.forEach((int member) -> set.set(member));
        leaving.profile = draft.profile.splitOffTwin(set);
        leaving.handle = draft.handle;
        steps.forRanges(members.size(), (from, to) -> {
            for (int i = from; i < to; i++) {
                draft.profile.countInTwin(members.getInt(i));
            }
            work.addEdgesSeen(to - from);
        });
        findOwnersOfGiant(leaving);
        findOwnersOfGiant(draft);
    }

    private void moveOut(Pieces pieces, IntList members) {
        if (members.size() > Profile.GIANT_ABOVE) {
            leaving.profile = home.spareGiant().take(members.size());
        }
        steps.forRanges(members.size(), (from, to) -> {
            for (int i = from; i < to; i++) {
                pieces.moveMember(members.getInt(i), leaving.profile);
            }
            work.addMembersMoved(to - from);
        });
        steps.forRanges(members.size(), (from, to) -> {
            for (int i = from; i < to; i++) {
                pieces.moveEdges(members.getInt(i), leaving.profile);
            }
            work.addEdgesSeen(pieces.takeEdgesSeen());
        });
    }

    private void saveLeaving(ProfileDraft draft, long ownerRank, long reservedId) {
        endsTogether |= releaseMovedEnds(draft) > 1;
        boolean keepsId = home.limits().ownerRank(leaving.profile) == ownerRank;
        if (keepsId) {
            IdLineage owners = draft.lineage;
            draft.lineage = leaving.lineage;
            leaving.lineage = owners;
        }
        savePiece(leaving, draft, keepsId, reservedId);
        if (!leaving.isTwinOf(draft)) {
            relabelLeaving(draft);
        }
    }

    private void relabelLeaving(ProfileDraft source) {
        steps.forRanges(
                leaving.profile.members().slots(),
                (from, to) -> profiles.relabel(leaving.profile, from, to, source.handle, leaving.handle));
    }

    private void savePiece(ProfileDraft piece, ProfileDraft source, boolean keepsId, long reservedId) {
        if (!keepsId && reservedId != ProfileIds.NONE) {
            profiles.giveId(piece.lineage, reservedId);
        }
        Profile profile = piece.profile;
        profile.setVersion(home.counters().position);
        if (!keepsId) {
            holders.afterParting(profile, holderRank);
        }
        watcher.pieceMade(profile, source);
        profiles.save(piece);
        work.addRecordWritten();
        if (!keepsId) {
            int changeBytes = changes.byteSize();
            changes.splitOff(profile);
            work.addBytes(changes.byteSize() - changeBytes);
        }
    }

    /** Detaches the event's identifiers that have just left this profile, and returns how many they are. */
    private int releaseMovedEnds(ProfileDraft draft) {
        int moved = 0;
        for (int i = 0; i < workspace.endCount(); i++) {
            End end = workspace.end(i);
            if (draft.equals(end.draft) && !draft.profile.has(end.member)) {
                end.draft = null;
                moved++;
            }
        }
        return moved;
    }

    private int countEnds(ProfileDraft draft) {
        int count = 0;
        for (int i = 0; i < workspace.endCount(); i++) {
            count += draft.equals(workspace.end(i).draft) ? 1 : 0;
        }
        return count;
    }
}
