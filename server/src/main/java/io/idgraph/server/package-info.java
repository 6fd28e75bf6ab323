/** The node process: protocol code on the real platform, behind the HTTP API. */
package io.idgraph.server;
