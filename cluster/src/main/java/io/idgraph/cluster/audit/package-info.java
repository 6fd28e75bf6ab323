/**
 * Who did what, besides linking. Entries are in no replicated log, since they must outlast purges, restores and a tenant's
 * deletion, and be written while shards or the control group are stalled.
 *
 * <ul>
 *   <li>The gateway appends each entry to a plain file on two nodes: its own, and one in another zone if that answers.
 *       A search asks all nodes and merges their lines.
 *   <li>After a node is lost, after a start, and once a day, each node asks the others which of its lines they have, and
 *       copies the rest. A node on a new disk is recovering until they all have.
 *   <li>The control leader retires no running node whose heartbeat says that it holds entries.
 * </ul>
 */
package io.idgraph.cluster.audit;
