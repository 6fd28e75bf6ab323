/** Counts a tenant as it was at one position, without a pause in its writes. */
package io.idgraph.cluster.stats;
