# What an archive cannot show

Each of these has two histories that leave the same bytes. Two earlier arguments here were refuted, and their bugs fixed:
[missing newest objects](bugs/restore-misses-newest-log-objects.md) and [a drill's folder](bugs/drill-taken-for-heir.md).

**The whole archive goes back,** with the objects that were deleted since. That is byte for byte the archive of a cluster
that died then, which must be restored unasked. While the cluster runs, `verify` compares the archive with the shards.

**The log of a sweep that was called off is lost, and no later state of the tenant is left.** Nothing else that is archived says
[whom it took](bugs/lost-change-of-expiry.md), though the keys of its walk nearly would.

**An abandoned archive returns unmarked.** See [its bug](bugs/revoked-key-returns-from-left-archive.md).

**An upload lands after `archive_purged_to` has passed its values.** A request without an answer was lost, or is still on
its way. The field must rise in the first case and not in the second. This one could be fixed by making the late upload
harmless. Names without nonces and a tombstone for each would do it, but those could never be deleted: 17,000 a day for
each shard. Encrypting the log with keys that pruning destroys would too, and is a new archive format. Tombstones only for
uploads without an answer would be few, but a successor would need each name committed beforehand, and a duplicate of an
answered request would still pass. None was built, nor was an upload [that pruning can abort](bugs/late-upload-passes-purge.md). A [leader that wakes](bugs/sleeping-leader-uploads-purged-values.md) no longer begins such an upload. A late
object goes with the next pass of the pruner that reaches its date. Since level 3, [pruning does abort it](fenced-uploads.md).
