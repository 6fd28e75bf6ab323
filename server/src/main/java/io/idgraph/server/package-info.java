/**
 * The node process: protocol code on the real platform, behind the HTTP API.
 *
 * <p>A node's data directory has these files, and a folder {@code loop-N} for each further loop:
 *
 * <pre>
 * log-NUMBER           the log of all its groups, in segments
 * damaged-log-NUMBER   segments that followed a damaged one, until every group has caught up
 * checkpoint-GROUP     one group's state as of one log entry
 * identity             empty; its inode number and birth time tell the directory from a copy
 * cluster              the node's ID, its cluster's, and the mark and plan of the last restore
 * directory            its copy of the catalog; directory.changes has what came since
 * scratch-history      swap space for logs and changes, which each start deletes
 * cold-*               a shard's older changes or effective log, which other replicas can replace
 * rewrites             the purges for which it has rewritten its files
 * lock                 keeps a second node out
 * *.draft, *.new       a file that is being written
 * </pre>
 *
 * <p>Identifiers, event batches, outcomes, mutations, packed records, lookup entries and the keyed hashes have no
 * version of their own. They appear both in a shard's log entries and in its checkpoint, so a change to one raises both
 * versions.
 */
package io.idgraph.server;
