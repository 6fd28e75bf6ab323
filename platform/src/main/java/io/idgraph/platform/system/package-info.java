/** The real loop, disk and network, and the credentials that protect the network. */
package io.idgraph.platform.system;
