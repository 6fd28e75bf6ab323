/**
 * All use of MicroRaft, which decides elections, log matching and commits. Start at {@code RaftCore}. The adapter adds
 * these invariants:
 *
 * <ul>
 *   <li>A vote or an acknowledgment leaves the node only after the log that it speaks for is synced.
 *   <li>A leader sends its appends at once, but counts itself towards a majority only for the entries that it has
 *       synced.
 *   <li>Entries are sent and applied from our own log. MicroRaft holds only a window of the newest, and its snapshots
 *       are empty.
 *   <li>MicroRaft runs on the loop, and is never called from inside itself.
 * </ul>
 */
package io.idgraph.replication.raft;
