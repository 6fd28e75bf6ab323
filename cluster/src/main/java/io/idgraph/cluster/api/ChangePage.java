package io.idgraph.cluster.api;

import io.idgraph.graph.result.Change;

/**
 * Some changes in order.
 *
 * @param asOf no change up to this position is missing, and the next page follows it
 */
public record ChangePage(HistoryPage<Change> changes, long asOf) {}
