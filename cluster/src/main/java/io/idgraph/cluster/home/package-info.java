/**
 * What the leader of a tenant's home does: orders writes, repairs and moves. Start at {@code HomeWrites}. Nothing here
 * is replicated: a new leader begins from the shard's state.
 */
package io.idgraph.cluster.home;
