/** Finds the leader of a tenant's home, and remembers how that home describes the tenant. */
package io.idgraph.cluster.route;
