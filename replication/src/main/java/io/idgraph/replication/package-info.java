/** Raft groups that share one log on each node. Start at {@link io.idgraph.replication.Group}. */
package io.idgraph.replication;
