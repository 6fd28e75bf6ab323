/** Carries the questions of reads and epoch plans to the slices, and holds exports open. */
package io.idgraph.cluster.read;
