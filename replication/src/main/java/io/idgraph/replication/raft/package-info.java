/** All use of MicroRaft, which decides elections and commits, and the guards around it. */
package io.idgraph.replication.raft;
