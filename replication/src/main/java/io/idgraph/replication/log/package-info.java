/** What a node keeps on disk: the one log that its groups share, each group's index into it, and reading it back. */
package io.idgraph.replication.log;
