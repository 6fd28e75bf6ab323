/** Commands that set up and run a cluster on real machines. */
package io.idgraph.cli.operations;
