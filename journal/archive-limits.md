# What an archive cannot show

Each of these has two histories that leave the same bytes. That rules out a fix only in part, as each says. Each has a test that is expected to
fail, in `ArchiveLimitsTest` or `PurgeTest`. The options were reasoned through, not built.

**The newest objects are missing.** One cluster dies just before an upload. Another makes it, goes on for an hour, and
loses all that it wrote since. The first must be restored unasked, and the second must not. A later object that vouches for
an earlier one only moves the end. While the cluster runs, `verify` compares the archive with the shards. The oldest
snapshot is alike: without it, an archive looks pruned. This holds only if every newer object is gone. Removals that remain
name later positions, and a restore ignores that. They can be seconds ahead after an ordinary loss too, so a fix must tell
the two apart, or name the lost positions in its result.

**A drill runs `backup set` on production's URL, and production dies within ten seconds.** In a planned replacement the
operator also restores while the old cluster runs, stops that, and runs `backup set`. The first wants the old folder and
the second the new. Only the operator knows, and `--cluster` says it. A wait in `backup set` would not help, since
production can die during it. But where the old folder goes on past the fork, which is the case that loses events,
asking for `--cluster` is right in both histories. That needs the fork's position in the archive, and is not built.

**An abandoned archive returns unmarked.** See [its bug](bugs/revoked-key-returns-from-left-archive.md).

**An upload lands after `archive_purged_to` has passed its values.** A request without an answer was lost, or is still on
its way. The field must rise in the first case and not in the second. This one could be fixed by making the late upload
harmless. Names without nonces and a tombstone for each would do it, but those could never be deleted: 17,000 a day for
each shard. Encrypting the log with keys that pruning destroys would too, and is a new archive format. Until then the late
object goes with the next pass of the pruner that reaches its date.
