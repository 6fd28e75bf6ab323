/**
 * A spread tenant's lookup table: for each identifier, an entry on the shard that owns its published slot. The rules
 * never read it. It exists so that a client can send a lookup to a node that has the whole answer.
 */
package io.idgraph.graph.lookup;
