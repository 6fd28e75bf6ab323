/** Requests and replies between nodes, and finding the replica of a group that will answer. */
package io.idgraph.rpc;
