/** The commands that put a cluster to the test: bench, check, faults and storms. */
package io.idgraph.cli.testing;
