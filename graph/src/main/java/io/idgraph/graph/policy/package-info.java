/** A tenant's settings, changes to them, and the limits that they put on merges. */
package io.idgraph.graph.policy;
