package io.idgraph.graph.epoch;

/** What a planner can ask of a slice. The order is part of the wire format. */
enum PlannerOp {
    PROBE,
    FETCH,
    COPY_RANGE,
    COPY_PROFILES,
    /** Any questions of a reader. */
    READ
}
