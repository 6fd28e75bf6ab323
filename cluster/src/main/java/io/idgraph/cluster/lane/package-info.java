/** A slice's leader as a lane: it saves and drafts a wide tenant's batches, so that the home need not. */
package io.idgraph.cluster.lane;
