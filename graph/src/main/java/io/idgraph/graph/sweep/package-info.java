/** The searches for the identifiers that expiry removes, and for those that it must not remove unasked. */
package io.idgraph.graph.sweep;
