/** The values that replicas store and send, and their encoding. */
package io.idgraph.replication.model;
