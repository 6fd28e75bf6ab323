/** Sends traffic to a cluster as fast as it will go, or at a fixed rate, and times the answers. */
package io.idgraph.testkit.load;
