/** Holds tenants to their rates across the cluster, and counts what they use. */
package io.idgraph.cluster.quota;
