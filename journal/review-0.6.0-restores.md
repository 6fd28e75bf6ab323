# A review of backups, restores and power losses for 0.6.0

By a model that wrote none of the reviewed changes: [fenced uploads](fenced-uploads.md), [restored expiry](restored-expiry.md), the consent to lost erasures, and the waits for the archive.
It ran three real nodes on one busy machine, at 8fc1e77e unless a row says otherwise, and each trial once. S3 was SeaweedFS on loopback.

## What broke

- [Three faults of drafts on S3](bugs/drafts-that-stay.md), of which one stopped all pruning in silence. After the fix, the same trial left no upload after a full bucket, and all 30 drafts went.
- [`--yes` served an erased person](bugs/lost-end-of-removals.md) when both the log and the removals had lost their end. After the fix, the same trial stopped for consent.

## What held

A power loss here is a kill of all nodes and the deletion of their notes. It drops no unsynced write.

| Trial | Result |
|---|---|
| Ten power losses under a load of writes, on a directory and on S3: after a revocation, an erasure, `backup set` and `backup off`, twice in a row, and with the last log object or the registers damaged | Each served by itself, 2 to 8 seconds after its nodes listened. No acknowledged write was lost, and no revoked key worked |
| Power losses of a restored cluster, before and just after `backup set` | It served by itself |
| A roll from real 0.5.1 on S3 under load, with power losses while mixed, just after the finalize, and with one node missing; then a restore elsewhere | All 1,730 acknowledged links were there, and neither the erased person nor the revoked key. The missing node's case was given `vouch` |
| A cold restore of copies that name no archive, with power losses during the hold and just after `backup set` | The hold lasted. The recovery had the later write, erasure and revocation |
| Unmarked snapshots beside a silent archive that then returns, with and without a later change of the catalog (e314c7d7) | No lookup gave the erased person, and none took the revoked key. The recovery and a later restore were exact |
| Credentials that may not abort multipart uploads | The log and a snapshot were archived |
| A damaged object of removals beside a lost end of the log | `--yes` stopped, and `--accept-lost-erasures` named the loss |
| A finished sweep of 1,000 cookies, with its policy withdrawn and its log lost (483ad859) | The copy had exactly the source's identifiers |
| A sweep of 30,000 that was called off after 1,024 (483ad859) | With its log, the copy was exact. Without it, the copy lacked nothing, and the 1,024 came back, as the manual says |
| An upload that a stand-in for S3 held back past the purge (e314c7d7) | It stored nothing |

Not tried: AWS, MinIO or NFS; more than three nodes; the hold at a fork; clones' registers; a long log on S3; parts without a manifest; `ARCHIVED FROM`.

## The changed tests

I read the differences from 0.5.1 of the cluster's tests of removals, purges, forks, cold restores and harmed archives, and of their fixtures and the simulator's operator. I restored none.

- Every method of `LateArchiveTest` is still there or in `ForkedRestoreTest`, with its assertions. Those of forks run only at level 2, where a fork can still begin.
- `aSweepThatWasCalledOffInALostLogIsNotFinished` no longer demands the source's count. It was expected to fail, and the manual states the limit.
- `LaterRemovalsTest` skips its two formerly failing cases at level 2, so no test shows the known issue that remains there.
- The simulator's operator adds `--accept-lost-erasures` whenever `--yes` fails. That is as strict as before, but no drill would notice a needless demand for it.
- `aSecondHomeIsNoticed`, `HarmedArchiveTest` and `PurgeTest` are stricter.
