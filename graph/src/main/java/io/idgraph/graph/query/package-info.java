/** Reads of a tenant, as rounds of questions to its slices. */
package io.idgraph.graph.query;
