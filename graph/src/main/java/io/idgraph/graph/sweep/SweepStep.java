package io.idgraph.graph.sweep;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.state.Tidying;

/**
 * The next step of a sweep. Append the expiries, if there are any, to the tenant's log like any other events, and then
 * do the tidying.
 */
public record SweepStep(EventBatch expiries, Tidying tidying) {}
