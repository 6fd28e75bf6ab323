/** Loads CSV and JSON Lines files into a tenant. */
package io.idgraph.connectors.file;
