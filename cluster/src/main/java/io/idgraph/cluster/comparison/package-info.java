/** Finds a replica whose records differ from its peers', and has it rebuilt. */
package io.idgraph.cluster.comparison;
