/** What the rules remember outside profiles: a tenant's home, and the records of pairs that are not linked. */
package io.idgraph.graph.state;
