package io.idgraph.graph.profile;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the pieces into which a profile has fallen after losing edges, and moves them out. */
public final class Pieces {
    /** With more loose ends than this, one pass over the whole profile is cheaper than a search for each. */
    private static final int MAX_PAIRWISE_ENDS = 4;

    private static final int EDGES_PER_TURN = 16;

    private final Profile profile;
    private long edgesSeen;

    public Pieces(Profile profile) {
        this.profile = profile;
    }

    /**
     * All the pieces but one, which is about the largest and can stay where it is.
     *
     * @param looseEnds the members that lost an edge, each once. Every piece has at least one of them
     */
    public List<IntList> findLeaving(IntList looseEnds) {
        List<IntList> leaving = new ArrayList<>();
        IntList connectedEnds = new IntArrayList();
        for (int i = 0; i < looseEnds.size(); i++) {
            int end = looseEnds.getInt(i);
            boolean othersRemain = !connectedEnds.isEmpty() || i < looseEnds.size() - 1;
            if (othersRemain && profile.edges().neighbours().degree(end) == 0) {
                leaving.add(IntList.of(end));
            } else {
                connectedEnds.add(end);
            }
        }
        if (connectedEnds.size() <= MAX_PAIRWISE_ENDS) {
            searchPairwise(connectedEnds, leaving);
        } else {
            searchAll(connectedEnds, leaving);
        }
        return leaving;
    }

    /** Moves one piece, with its edges, into an empty profile. */
    public void move(IntList piece, Profile target) {
        Edges edges = profile.edges();
        Neighbours neighbours = edges.neighbours();
        // The leaving members will never be searched again, so their visits can hold their new numbers.
        int[] numbers = neighbours.visits(profile.members().slots());
        int edgeEnds = 0;
        for (int i = 0; i < piece.size(); i++) {
            int member = piece.getInt(i);
            numbers[member] = profile.moveMember(member, target);
            edgeEnds += neighbours.degree(member);
        }
        target.edges().reserve(edgeEnds / 2);
        for (int i = 0; i < piece.size(); i++) {
            int member = piece.getInt(i);
            for (int n = 0, degree = neighbours.degree(member); n < degree; n++) {
                int neighbour = neighbours.neighbour(member, n);
                if (neighbour > member) {
                    int edge = neighbours.edge(member, n);
                    target.edges().add(i, numbers[neighbour], edges.mark(edge));
                    edges.forget(edge);
                }
            }
            neighbours.clear(member);
        }
        edgesSeen += edgeEnds;
    }

    /** How many edges were looked at since the last call. */
    public long takeEdgesSeen() {
        long seen = edgesSeen;
        edgesSeen = 0;
        return seen;
    }

    private void searchPairwise(IntList ends, List<IntList> leaving) {
        int staying = ends.getInt(0);
        int firstFound = leaving.size();
        for (int i = 1; i < ends.size(); i++) {
            int end = ends.getInt(i);
            if (leaving.subList(firstFound, leaving.size()).stream().anyMatch(piece -> piece.contains(end))) {
                continue;
            }
            IntList smaller = smallerSide(staying, end);
            if (smaller != null) {
                leaving.add(smaller);
                staying = smaller.getInt(0) == staying ? end : staying;
            }
        }
    }

    /** Searches from both members by turns, so the cost is that of the smaller side. Null if the searches meet. */
    private @Nullable IntList smallerSide(int a, int b) {
        Search moving = new Search(profile, a);
        Search waiting = new Search(profile, b);
        Search.Stop stop;
        while ((stop = moving.advance(EDGES_PER_TURN, waiting.visit())) == Search.Stop.PAUSED) {
            Search paused = moving;
            moving = waiting;
            waiting = paused;
        }
        edgesSeen += moving.edgesSeen() + waiting.edgesSeen();
        return stop == Search.Stop.FOUND_ALL ? moving.found() : null;
    }

    private void searchAll(IntList ends, List<IntList> leaving) {
        Neighbours neighbours = profile.edges().neighbours();
        int[] visits = neighbours.visits(profile.members().slots());
        int earlierVisits = neighbours.newVisit();
        IntList largest = IntList.of();
        for (int i = 0; i < ends.size(); i++) {
            if (visits[ends.getInt(i)] > earlierVisits) {
                continue;
            }
            Search search = new Search(profile, ends.getInt(i));
            search.advance(Integer.MAX_VALUE, Search.NO_RIVAL);
            edgesSeen += search.edgesSeen();
            IntList smaller = search.found().size() > largest.size() ? largest : search.found();
            largest = search.found().size() > largest.size() ? search.found() : largest;
            if (!smaller.isEmpty()) {
                leaving.add(smaller);
            }
        }
    }
}
