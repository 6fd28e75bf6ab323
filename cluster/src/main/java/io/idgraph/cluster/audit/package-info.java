/**
 * Who did what, besides linking. Entries are in no replicated log, since they must outlast purges, restores and a tenant's
 * deletion, and be written while shards or the control group are stalled. Each lies in plain files on two nodes.
 */
package io.idgraph.cluster.audit;
