/** Epochs: how the same rules run on a tenant whose records lie on many shards. */
package io.idgraph.graph.epoch;
