package io.idgraph.graph.profile;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the pieces into which a profile has fallen after losing edges, and moves them out. Long work comes in steps. */
public final class Pieces {
    /** With more loose ends than this, one pass over the whole profile is cheaper than a search for each. */
    private static final int PAIRWISE_ENDS_MAX = 4;

    private static final int EDGES_PER_TURN = 16;

    private static final int EDGES_PER_STEP = 4096;
    private static final int ENDS_PER_STEP = 128;

    private final Profile profile;
    private final IntList looseEnds;
    private final IntList loneMembers = new IntArrayList();
    private final List<IntList> searchedPieces = new ArrayList<>();
    private final IntList connectedEnds = new IntArrayList();
    private final BitSet isLoose = new BitSet();
    private int endsSorted;
    private int nextEnd;
    private int staying;
    /** The searches from the staying end and the next, while they are under way. */
    private @Nullable Search moving;

    private @Nullable Search waiting;

    /** For the search from each end: the largest piece so far, and a number above all earlier searches' visits. */
    private IntList largest = IntList.of();

    private int earlierVisits;
    private long edgesSeen;
    private int edgeEndsToMove;

    /** @param looseEnds the members that lost an edge, each once. Every piece has at least one of them */
    public Pieces(Profile profile, IntList looseEnds) {
        this.profile = profile;
        this.looseEnds = looseEnds;
    }

    /** Searches a little further, and returns whether all pieces have been found. */
    public boolean search() {
        if (endsSorted < looseEnds.size()) {
            sortSomeEnds();
            return false;
        }
        if (connectedEnds.size() > PAIRWISE_ENDS_MAX) {
            return searchFromEachEnd();
        }
        if (moving == null || waiting == null) {
            return !beginNextPair();
        }
        // From both members by turns, so the cost is that of the smaller side.
        Search.Stop stop = Search.Stop.PAUSED;
        long seenBefore = moving.edgesSeen() + waiting.edgesSeen();
        for (int turn = 0; turn < EDGES_PER_STEP / EDGES_PER_TURN && stop == Search.Stop.PAUSED; turn++) {
            Search paused = moving;
            moving = waiting;
            waiting = paused;
            stop = moving.advance(EDGES_PER_TURN, waiting.visit());
        }
        edgesSeen += moving.edgesSeen() + waiting.edgesSeen() - seenBefore;
        if (stop == Search.Stop.FOUND_ALL) {
            searchedPieces.add(moving.found());
            staying = waiting.found().getInt(0);
        }
        if (stop != Search.Stop.PAUSED) {
            moving = null;
        }
        return false;
    }

    /** All the pieces leave but one, which is about the largest and can stay where it is. */
    public int leavingCount() {
        return loneMembers.size() + searchedPieces.size();
    }

    public IntList leaving(int i) {
        return i < loneMembers.size() ? IntList.of(loneMembers.getInt(i)) : searchedPieces.get(i - loneMembers.size());
    }

    /** To be called once, after the search. */
    public PieceRanks ranks() {
        return new PieceRanks(profile, this, isLoose);
    }

    /** Once its whole piece has moved, {@link #moveEdges} must follow. */
    public void moveMember(int member, Profile target) {
        Neighbours neighbours = profile.edges().neighbours();
        // The leaving members will never be searched again, so their visits can hold their new numbers.
        neighbours.visits(profile.members().slots())[member] = profile.moveMember(member, target);
        edgeEndsToMove += neighbours.degree(member);
    }

    public void moveEdges(int member, Profile target) {
        target.edges().reserve(edgeEndsToMove / 2);
        edgeEndsToMove = 0;
        Edges edges = profile.edges();
        Neighbours neighbours = edges.neighbours();
        int[] numbers = neighbours.visits(profile.members().slots());
        int degree = neighbours.degree(member);
        for (int n = 0; n < degree; n++) {
            int neighbour = neighbours.neighbour(member, n);
            if (neighbour > member) {
                int edge = neighbours.edge(member, n);
                target.edges().add(numbers[member], numbers[neighbour], edges.mark(edge), edges.flags(edge));
                edges.forget(edge);
            }
        }
        neighbours.clear(member);
        edgesSeen += degree;
    }

    /** How many edges were looked at since the last call. */
    public long takeEdgesSeen() {
        long seen = edgesSeen;
        edgesSeen = 0;
        return seen;
    }

    private void sortSomeEnds() {
        for (int left = ENDS_PER_STEP; left > 0 && endsSorted < looseEnds.size(); left--, edgesSeen++) {
            int end = looseEnds.getInt(endsSorted++);
            isLoose.set(end);
            boolean othersRemain = !connectedEnds.isEmpty() || endsSorted < looseEnds.size();
            if (othersRemain && profile.edges().neighbours().degree(end) == 0) {
                loneMembers.add(end);
            } else {
                connectedEnds.add(end);
            }
        }
    }

    /** Returns false if no loose end is left whose piece is unknown. */
    private boolean beginNextPair() {
        if (nextEnd == 0 && !connectedEnds.isEmpty()) {
            staying = connectedEnds.getInt(nextEnd++);
        }
        while (nextEnd < connectedEnds.size()) {
            int end = connectedEnds.getInt(nextEnd++);
            if (searchedPieces.stream().noneMatch(piece -> piece.contains(end))) {
                waiting = new Search(profile, staying);
                moving = new Search(profile, end);
                return true;
            }
        }
        return false;
    }

    /** One step of a pass over the whole profile. Returns whether it is over. */
    private boolean searchFromEachEnd() {
        if (moving == null) {
            Neighbours neighbours = profile.edges().neighbours();
            int[] visits = neighbours.visits(profile.members().slots());
            earlierVisits = nextEnd == 0 ? neighbours.newVisit() : earlierVisits;
            while (nextEnd < connectedEnds.size() && visits[connectedEnds.getInt(nextEnd)] > earlierVisits) {
                nextEnd++;
            }
            if (nextEnd == connectedEnds.size()) {
                return true;
            }
            moving = new Search(profile, connectedEnds.getInt(nextEnd++));
        }
        long seenBefore = moving.edgesSeen();
        Search.Stop stop = moving.advance(EDGES_PER_STEP, Search.NO_RIVAL);
        edgesSeen += moving.edgesSeen() - seenBefore + EDGES_PER_TURN; // Even the shortest search counts as work.
        if (stop == Search.Stop.FOUND_ALL) {
            IntList found = moving.found();
            IntList smaller = found.size() > largest.size() ? largest : found;
            largest = found.size() > largest.size() ? found : largest;
            if (!smaller.isEmpty()) {
                searchedPieces.add(smaller);
            }
            moving = null;
        }
        return false;
    }
}
