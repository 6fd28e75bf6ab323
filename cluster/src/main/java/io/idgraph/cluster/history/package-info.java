/** The newest part of the tenants' logs and changes, kept for consumers to read. */
package io.idgraph.cluster.history;
