/**
 * Makes tenants from an archive. Start at {@code RestoreJob}. Each is built as a stand-in, a tenant that has no name
 * yet, from a snapshot and the log that follows it.
 *
 * <ul>
 *   <li>A stand-in takes its name only when it is whole. After a failure it is given up, and other tenants' restores go
 *       on.
 *   <li>Every archived erasure applies, whatever position the restore stops at.
 *   <li>Positions and profile IDs jump to a range that the restore has claimed in the archive, so none is given out
 *       twice.
 * </ul>
 */
package io.idgraph.backup.restore;
