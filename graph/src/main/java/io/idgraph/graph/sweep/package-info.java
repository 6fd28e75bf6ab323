/** The search for identifiers that are due to expire, and for records that no longer count. */
package io.idgraph.graph.sweep;
