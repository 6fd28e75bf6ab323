/** What events do: which pairs are linked, held or retracted, and which ID a profile gets. */
package io.idgraph.graph.rules;
