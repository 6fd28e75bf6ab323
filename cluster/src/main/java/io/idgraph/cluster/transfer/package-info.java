/** Cuts what is too large for one message into chunks, and joins them again. */
package io.idgraph.cluster.transfer;
