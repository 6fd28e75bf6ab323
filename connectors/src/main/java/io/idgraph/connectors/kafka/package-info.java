/** Feeds a tenant from Kafka topics. */
package io.idgraph.connectors.kafka;
