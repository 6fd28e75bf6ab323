/** Events, and the packed batches in which they travel and are logged. */
package io.idgraph.graph.event;
