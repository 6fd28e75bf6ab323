package io.idgraph.graph.repair;

import io.idgraph.graph.event.EventBatch;
import io.idgraph.graph.state.RepairProgress;

/**
 * The next step of automatic repair. Append the events, if there are any, to the tenant's log like any others; once
 * they are saved, log the progress and hand it to {@code Home.repairsDone}.
 */
public record Repairs(EventBatch events, RepairProgress progress) {}
