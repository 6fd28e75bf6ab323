/** Checkpoints: their files, when one is due, and writing, serving and fetching them. */
package io.idgraph.replication.checkpoint;
