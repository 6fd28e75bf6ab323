/** The state machine that every replica of a shard runs. */
package io.idgraph.cluster.shard;
