/** The commands that put a cluster to the test: bench, check and faults. */
package io.idgraph.cli.testing;
