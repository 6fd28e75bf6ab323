/**
 * The archive's objects: their names, their checksums, and the calls that store and fetch them. {@code ArchivePaths}
 * lists the names, and docs/design.md has the invariant of each kind of object. These hold for all:
 *
 * <ul>
 *   <li>No object is overwritten, and each has a checksum.
 *   <li>A listing counts only if it shows a cluster's claim, so a directory that is not mounted is unreachable and
 *       never empty.
 *   <li>An object with identifiers begins as a draft that the pruner can abort, so an upload that was held up cannot
 *       bring back purged values.
 * </ul>
 */
package io.idgraph.backup.archive;
