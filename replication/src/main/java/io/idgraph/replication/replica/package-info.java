/**
 * A replica's life around Raft: leading, applying entries, and knowing how stale it is. Start at {@code Replica}.
 *
 * <ul>
 *   <li>A new leader serves only after it has applied the first entry of its term, and so every earlier one.
 *   <li>A move adds a learner, waits until it has caught up, promotes it and then removes the old voter, so one failure
 *       cannot stop the group.
 *   <li>A leader never removes itself, since MicroRaft could then elect two.
 *   <li>A replica bounds its staleness by its own monotonic clock, and never compares two machines' clocks.
 * </ul>
 */
package io.idgraph.replication.replica;
