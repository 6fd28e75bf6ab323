/** The search for hubs to block, introductions to part and held pairs to retry. */
package io.idgraph.graph.repair;
