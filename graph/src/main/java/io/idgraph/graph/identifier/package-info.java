/** Identifiers: their normal form, their order and their packed bytes. */
package io.idgraph.graph.identifier;
