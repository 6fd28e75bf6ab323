/** Ways to feed a tenant, built on the client. */
package io.idgraph.connectors;
