/** The Java client. Start at {@link io.idgraph.client.IdgraphClient}. */
package io.idgraph.client;
