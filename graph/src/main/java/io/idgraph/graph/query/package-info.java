/** Reads of a tenant, as rounds of questions to its slices, and the search for automatic repairs. */
package io.idgraph.graph.query;
