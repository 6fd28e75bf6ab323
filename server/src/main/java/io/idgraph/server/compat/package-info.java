/** What a node does only for tenants of earlier editions, and so only until an upgrade is finalized. It is frozen. */
package io.idgraph.server.compat;
