/** The files of replication: the shared log, checkpoints, and recovery from them. */
package io.idgraph.replication.storage;
