# A restore brought erased people back without a word

**Found by** models that tested restores in 0.6.0, and shown on real nodes by another.

| How it showed | Cause | Fix |
|---|---|---|
| All nodes were killed just after an erasure, or the archive lost its only object. `restore --all` served the person | Nothing shows such a loss, and nothing said so | The answer has `archived`, and the restore prints [from when to resend](../what-a-restore-may-assume.md) |
| The store refused deletes, and then lost the newest removals. `--yes` served the person | Extents that count as many log objects sort at random, and the reader took the last | It merges them by their maxima |
| A folder of level 2 lost the ends of its log and its removals | Its extent does not list removals, which passed for having none | A flawed log needs `--accept-lost-erasures` if the extent is that old, lost or damaged |
| `--keep-keys` or `--yes` alone restored from an archive that its cluster had left | Those consents are about keys and events. Found by reading | It needs `--accept-lost-erasures` |
| `tenant recover --yes` without an archive, for a home that had gone back | No folder, so no flaw. Found by reading | The same |

A model that tested the fix found three gaps. A second run after an interrupted one named no time, and now asks for all erasures. A copy of a
tenant that had just gone back named none. And the manual told a cold restore's operator to start a minute before the loss, which
misses an outage of the archive.

**Cost.** A request of only erasures waits for seven calls to the archive, and at most 1.25 seconds. Before level 4 it
does not wait, and says `false`.

**Tests.** `ArchivedErasureTest`, `LostEndOfRemovalsTest`, `LeftArchiveTest`, `AcceptedLossTest` and `RestoreCommandTest`. The
expected failure `norWhenTheExtentHasYetToGetItToo` demanded a refusal for an archive that equals a sound one. Its successor
demands a time before the erasure. The script that first showed the older extent waits
for a new one after the erasure's answer, and now waits in vain, since it is written before that. The simulator's operator again fails a drill that asks for this consent with a sound archive.
