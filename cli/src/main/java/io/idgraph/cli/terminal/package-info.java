/** What a command prints, and how it ends. */
package io.idgraph.cli.terminal;
