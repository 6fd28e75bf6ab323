/** Takes a client's call on any node to the shards that hold its tenant. */
package io.idgraph.cluster.gateway;
