/** The control group as the rest of a node sees it: membership, placement, tenant names and keys. */
package io.idgraph.cluster.control;
