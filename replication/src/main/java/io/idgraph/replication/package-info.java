/**
 * Raft groups that share one log on each node. Start at {@link io.idgraph.replication.Group}. A state machine can rely
 * on these invariants:
 *
 * <ul>
 *   <li>Every replica applies the same entries in the same order, and applies only committed ones.
 *   <li>A proposal that has succeeded is synced on a majority. One that has failed may still commit, so a caller that
 *       repeats it must make the repeat harmless.
 *   <li>A read barrier passes only if a majority was still in the leader's term after the read began. No clock is
 *       involved.
 *   <li>A replica whose disk may have lost writes neither votes nor serves until it has caught up: see the package
 *       {@code recovery}.
 * </ul>
 */
package io.idgraph.replication;
