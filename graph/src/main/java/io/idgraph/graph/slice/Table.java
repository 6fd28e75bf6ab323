package io.idgraph.graph.slice;

/** A slice's tables. The order is part of the stored format. */
public enum Table {
    INDEX,
    PROFILES,
    IDS,
    PAIRS,
    OPS,
    /** Only a spread tenant has it. */
    LOOKUP,
    /** Pages of the held partners that members have no room to list. */
    HELD
}
