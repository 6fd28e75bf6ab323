/** One tenant's records on one shard, the mutations that change them, and scans of one moment. */
package io.idgraph.graph.slice;
