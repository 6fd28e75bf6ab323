/** Serves reads where a tenant's records and history are. */
package io.idgraph.cluster.read;
