/** History that is older than checkpoints hold, in files of each node's own. */
package io.idgraph.cluster.cold;
