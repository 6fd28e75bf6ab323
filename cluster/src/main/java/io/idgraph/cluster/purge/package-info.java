/** Gets erased values and deleted tenants out of every node's files. */
package io.idgraph.cluster.purge;
