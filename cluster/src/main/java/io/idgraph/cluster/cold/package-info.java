/**
 * History that is older than what checkpoints hold, in files that each node writes for itself. Start at {@code
 * ColdStore}.
 *
 * <ul>
 *   <li>A file is made of runs. A run has all that one shard recorded of one tenant between two positions, so the runs
 *       of different replicas can be mixed.
 *   <li>The files are not replicated through Raft. A replica copies the runs that it lacks from its peers.
 *   <li>Only a purge changes a run. No write waits for these files.
 * </ul>
 */
package io.idgraph.cluster.cold;
