/** A tenant's replicated state on one shard: its slice, and its home while {@code HomeOwnership} says so. */
package io.idgraph.cluster.state;
