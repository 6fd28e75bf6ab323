/** Publishes every tenant's changes to Kafka. */
package io.idgraph.connectors.sink;
