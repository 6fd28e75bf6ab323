/**
 * The archive's objects: their names, their checksums, and the calls that store and fetch them. {@code ArchivePaths}
 * lists the names. A cluster writes to its own <i>folder</i>. A tenant's <i>lineage</i> identifies it across folders,
 * and a restore makes a child lineage. These hold for all objects:
 *
 * <ul>
 *   <li>No object is overwritten, and each has a checksum.
 *   <li>A write or an empty listing counts only if the folder has its cluster's <i>claim</i>, so a directory that is not
 *       mounted is unreachable and never empty.
 *   <li>An object with identifiers begins as an empty draft, which is a file or a multipart upload. Its writer publishes
 *       it only after confirming that the values are not purged. The pruner aborts old drafts before it lists the
 *       archive, so an upload that was held up cannot bring back purged values.
 *   <li>A leader may have been paused and replaced. So it asks a quorum before it prunes, notes a rival, or uploads after
 *       a long rest.
 * </ul>
 *
 * <p>And these for each kind:
 *
 * <dl>
 *   <dt>Register
 *   <dd>The newest has all names, keys, revocations and deletions, and no reader falls back on an older one. From level 3
 *       it lists the versions that its catalog skipped, and replaces only registers of the same history.
 *   <dt>Snapshot
 *   <dd>Its manifest is written last and deleted first. Older snapshots go only once it has been read back.
 *   <dt>Log
 *   <dd>Objects are numbered for each shard, and pruned in that order. Digests chain a tenant's records, so two histories
 *       never join. From level 4, log objects and snapshots have a {@code HistoryMark}, by which a reader tells
 *       the originals' from those of unmarked clones.
 *   <dt>Removals
 *   <dd>Expiry's horizons and erased identifiers' fingerprints stay for ever, and apply at whatever position a restore
 *       stops. They also record each finished sweep of expiry. A restored tenant is swept that far, or as far as its last
 *       policy still stands by the horizon. Beyond that it loses only what the log or a later state shows to have expired.
 *   <dt>Era
 *   <dd>A range of positions and profile IDs. A restore claims one before it serves, so none repeats.
 *   <dt>Extent
 *   <dd>It counts only log objects that exist, and bounds pruning ahead of time, so a loss at either end of the log shows.
 *       From level 3 it also has the end of each tenant's removals.
 *   <dt>Fork
 *   <dd>A folder's count of log objects at a restore. A higher count later means two histories.
 *   <dt>Rival
 *   <dd>A cluster notes a folder that begins while it still writes its own. That is a drill, whose removals count only
 *       for itself.
 *   <dt>{@code closed}, {@code succeeded}
 *   <dd>The folder's cluster, or one that was restored from it, went on without it. Its keys may have been revoked since,
 *       so restoring them needs consent.
 *   <dt>{@code next}
 *   <dd>The backup setting that followed the folder's. A cluster that still writes to the folder has been rolled back.
 * </dl>
 */
package io.idgraph.backup.archive;
