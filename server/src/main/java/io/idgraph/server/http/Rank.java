package io.idgraph.server.http;

/** How much a caller's key allows, weakest first. Weaker callers cannot use up the room of stronger ones. */
public enum Rank {
    KEYLESS(4),
    /** Such keys are often public. */
    WRITE(4),
    READ(2),
    ADMIN(1),
    OPERATOR(0);

    private static final int PARTS = 32;

    private final int partsLeftToStronger;

    Rank(int partsLeftToStronger) {
        this.partsLeftToStronger = partsLeftToStronger;
    }

    /** How much of a node's room all callers up to this rank may have together. */
    long capOf(long room) {
        return room - room * partsLeftToStronger / PARTS;
    }
}
