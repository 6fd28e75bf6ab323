/** A replica's life around Raft: admission, leading, applying, checkpoints and freshness. */
package io.idgraph.replication.replica;
