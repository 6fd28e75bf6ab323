/** Compares the packed tables with RocksDB, under the same rules. */
package io.idgraph.experiments.rocksdb;
