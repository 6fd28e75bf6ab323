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
    /** What is kept of erased identifiers, under the keys that they had in the index. */
    FLOORS
}
