/** Everyday commands on a tenant's graph. Each prints the API's own answer. */
package io.idgraph.cli.graph;
