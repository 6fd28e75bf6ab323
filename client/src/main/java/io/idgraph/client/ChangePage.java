package io.idgraph.client;

import java.util.List;

/**
 * Some of a tenant's changes, in order.
 *
 * @param asOf no change up to this position is missing. Ask for the next page after it
 */
public record ChangePage(List<Change> changes, long asOf) {}
