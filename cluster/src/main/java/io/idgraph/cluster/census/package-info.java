/** Decides which tenants may go on after shards have gone back, and sets the others aside. */
package io.idgraph.cluster.census;
