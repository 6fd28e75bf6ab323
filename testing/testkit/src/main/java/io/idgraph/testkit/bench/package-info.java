/** The benchmark: loads a cluster, measures what the work cost its processes, and checks the answers. */
package io.idgraph.testkit.bench;
