/** The profiles that an event is working on, and how they are loaded, merged, split and saved. It judges no pair. */
package io.idgraph.graph.draft;
