/** What the leader of a tenant's home does: admits and orders writes, runs epochs, repairs and moves. */
package io.idgraph.cluster.home;
