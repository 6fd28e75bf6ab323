/**
 * What the leader of a tenant's home does: admits and orders writes, runs epochs, repairs and moves. Start at
 * {@code Sequencer}. A spread tenant's writes go on to {@code Epochs}, and so through {@code Drafting}, the
 * {@code Courier} and {@code Delivery}. Nothing here is replicated: a new leader begins from the shard's state.
 */
package io.idgraph.cluster.home;
