/** Concurrent clients that use every call of a real cluster, through every node, and record a history. */
package io.idgraph.testkit.clients;
