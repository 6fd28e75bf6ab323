/** Handles on a local cluster: its processes, its disks and the connections between its nodes. */
package io.idgraph.testkit.nodes;
