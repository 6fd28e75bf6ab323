/** Dense hash tables outside the Java heap, and the keyed hashes that index them. */
package io.idgraph.graph.table;
