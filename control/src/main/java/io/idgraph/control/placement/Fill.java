package io.idgraph.control.placement;

/** How full a node is, in its memory or its heap. A move stops below the level that would undo it. */
enum Fill {
    /** Moves of choice go this far, and leave room to grow. A node above it sheds data. */
    AMPLE(0.85),
    /** Above this a large tenant may be refused, so a node sheds data to others that may then be as full. */
    TIGHT(0.9),
    /** Moves that have to be made go this far. */
    FULL(1),
    /** The node refuses every tenant's links. */
    LIMIT(8 / 7.0);

    /** Of the room that a node has for replicas. */
    final double share;

    Fill(double share) {
        this.share = share;
    }
}
