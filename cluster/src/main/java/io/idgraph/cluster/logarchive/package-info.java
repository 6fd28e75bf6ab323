/** Writes the shards' logs to the archive, and reads one tenant's back out of them. */
package io.idgraph.cluster.logarchive;
