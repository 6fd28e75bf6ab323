/** What the replicas of one node share. */
package io.idgraph.replication.node;
