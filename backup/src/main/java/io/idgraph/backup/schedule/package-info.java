/**
 * What drives the archive: its setting, the schedule of snapshots, the register of names and keys, pruning and checks.
 * The control leader does this work.
 *
 * <ul>
 *   <li>The archive is the only record of that work. A new leader starts from a listing, and needs nothing from the
 *       last one.
 *   <li>Nothing is pruned unless most clocks agree that it is due.
 *   <li>A tenant's older snapshots are deleted only after a newer one has been read back.
 * </ul>
 */
package io.idgraph.backup.schedule;
