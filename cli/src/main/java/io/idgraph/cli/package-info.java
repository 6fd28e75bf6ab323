/** The {@code idgraph} command, and what its subcommands share. */
package io.idgraph.cli;
