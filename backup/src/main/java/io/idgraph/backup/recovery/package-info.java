/**
 * Finds tenants that cannot go on after a loss, sets them aside, and rebuilds them from their logs. Start at {@code
 * Recovery}.
 *
 * <ul>
 *   <li>A tenant comes back as the longest exact prefix of its log that is left, in the cluster or in the archive.
 *   <li>Nothing is changed until the plan is known to lose no more than the operator has accepted.
 *   <li>Recoveries run on the control leader. A new leader begins again, which ends the earlier attempt.
 * </ul>
 */
package io.idgraph.backup.recovery;
