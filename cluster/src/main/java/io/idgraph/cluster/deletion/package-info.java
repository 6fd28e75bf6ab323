/** Stops a tenant that is being deleted, so that no shard goes on serving it. */
package io.idgraph.cluster.deletion;
