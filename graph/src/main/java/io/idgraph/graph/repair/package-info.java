/** The search for hubs to block and held pairs to retry. */
package io.idgraph.graph.repair;
