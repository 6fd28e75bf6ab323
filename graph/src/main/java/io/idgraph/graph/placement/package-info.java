/** Which shard holds which of a tenant's records, and work that takes rounds of messages to them. */
package io.idgraph.graph.placement;
