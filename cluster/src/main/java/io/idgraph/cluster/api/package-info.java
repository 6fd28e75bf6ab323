/** What a client can do with a tenant, as the server sees it. */
package io.idgraph.cluster.api;
