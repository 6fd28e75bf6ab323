package io.idgraph.graph.profile;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A breadth-first search of a profile that can stop after any edge and go on later. */
final class Search {
    /** Why {@link #advance} stopped. */
    enum Stop {
        PAUSED,
        MET_RIVAL,
        FOUND_ALL
    }

    /** A rival that no search ever meets. */
    static final int NO_RIVAL = Integer.MAX_VALUE;

    private static final int MEMBERS_AHEAD = 32;

    private final Neighbours neighbours;
    private final int[] visits;
    private final int visit;
    private final IntArrayList found = new IntArrayList();
    private int expanding;
    private int fetched;
    private int nextNeighbour;
    private long edgesSeen;

    Search(Profile profile, int start) {
        neighbours = profile.edges().neighbours();
        visits = neighbours.visits(profile.members().slots());
        visit = neighbours.newVisit();
        visits[start] = visit;
        found.add(start);
    }

    /** What this search writes on the members it finds. A later search has a higher one. */
    int visit() {
        return visit;
    }

    IntArrayList found() {
        return found;
    }

    long edgesSeen() {
        return edgesSeen;
    }

    Stop advance(int edgesMax, int rivalVisit) {
        int allowance = edgesMax;
        for (; expanding < found.size(); expanding++, nextNeighbour = 0) {
            if (expanding == fetched) {
                fetched = Math.min(found.size(), expanding + MEMBERS_AHEAD);
                neighbours.touch(found.elements(), expanding, fetched);
            }
            int member = found.getInt(expanding);
            int degree = neighbours.degree(member);
            int steps = Math.min(allowance, degree - nextNeighbour);
            allowance -= steps;
            edgesSeen += steps;
            for (int i = nextNeighbour, end = nextNeighbour + steps; i < end; i++) {
                int neighbour = neighbours.neighbour(member, i);
                if (visits[neighbour] != visit) {
                    if (visits[neighbour] == rivalVisit) {
                        return Stop.MET_RIVAL;
                    }
                    visits[neighbour] = visit;
                    found.add(neighbour);
                }
            }
            nextNeighbour += steps;
            if (nextNeighbour < degree) {
                return Stop.PAUSED;
            }
        }
        return Stop.FOUND_ALL;
    }
}
