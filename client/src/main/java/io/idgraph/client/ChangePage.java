package io.idgraph.client;

import java.util.List;

/**
 * Some of a tenant's changes, in order.
 *
 * @param cursor where the next page begins. Save it together with the copy that the changes were applied to
 * @param asOf no change up to this position is missing
 */
public record ChangePage(List<Change> changes, String cursor, long asOf) {}
