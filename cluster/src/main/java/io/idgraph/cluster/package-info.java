/** One node's protocol code. Start at {@link io.idgraph.cluster.Node}, which puts it together. */
package io.idgraph.cluster;
