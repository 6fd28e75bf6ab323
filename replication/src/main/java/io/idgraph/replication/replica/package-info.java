/** A replica's life around Raft: leading, applying and freshness. */
package io.idgraph.replication.replica;
