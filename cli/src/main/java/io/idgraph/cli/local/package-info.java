/** A cluster of real node processes on this machine. */
package io.idgraph.cli.local;
