/**
 * Runs a tenant's log again on a stand-in, a tenant that has no name yet, for a restore or a recovery. Start at {@code
 * Replay}.
 *
 * <ul>
 *   <li>With the same seed, a replay gives the same positions, profile IDs, versions and digests as the original did.
 *   <li>All progress is in the stand-in, and every command names what it follows. So a step may be sent twice, or by
 *       two leaders.
 * </ul>
 */
package io.idgraph.backup.replay;
