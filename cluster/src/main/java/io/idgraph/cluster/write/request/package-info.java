/** Sees that a client's request enters a tenant's log once, however often its gateway sends it. */
package io.idgraph.cluster.write.request;
