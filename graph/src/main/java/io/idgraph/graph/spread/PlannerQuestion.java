package io.idgraph.graph.spread;

/** What a planner can ask of a slice. The order is part of the wire format. */
enum PlannerQuestion {
    PROBE,
    FETCH,
    COPY_RANGE
}
