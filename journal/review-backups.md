# Review of backups and restores

This review is model-labelled, and was made by one who did not write the code. Nodes were processes on one busy machine, and most ran without the optimising compiler, so its times are rough.

## On real nodes

Writers kept their own record of links, unlinks, blocks, unblocks, releases and retries. A restored tenant was compared with what the source's `changes` gave at that position.

| Trial | Result |
|---|---|
| Two clusters destroyed under load, with three whole and two spread tenants. One used a directory. The other used S3 and `--keep 20s`, and had nodes killed, paused and added | From 0.8 to 4.8 seconds were missing. IDs and versions were the same, old IDs led on, and the lost range got 410. About 11,000 operations that were sent again were all duplicates |
| The same tenants at rest, restored onto other shards | The same profiles, held pairs and blocks, and the same results for 1,500 more events each |
| 20 random positions for `--to` | All exact |
| Each of an archive's 39 objects in turn flipped, cut, emptied or deleted | Exact, or refused with the cause. The deleted newest log object gave a shorter prefix, as the manual says |
| A directory unmounted for 50 seconds, and S3 frozen for 60 | Listed as problems, and caught up. Writes went on |
| 4,002 tenants on S3, two with a profile of 200,000. Two nodes were killed, one of which ran the restore | The second run [failed one tenant](bugs/slow-home-fails-restore.md) |
| Three restores at once, two for one name, with a node paused, one killed and one added | One gave way, and the others were exact |
| Restores with clocks a day fast, an hour slow and right, and a restore of a restore | No position or ID came twice. Mended clocks [hid the log](bugs/clock-hides-archived-log.md) |
| A 0.4.0 cluster upgraded, then restored from its archive and from lone snapshots | Equal, and alike for 8,000 more events |
| A cold backup restored beside a longer archive, twice. The control leader was killed around three of the four recoveries | All equal to the source. [`--remains` failed](bugs/remains-fail-on-held-pair.md), and [the next snapshot came late](bugs/recovered-tenant-waits-for-snapshot.md) |
| A drill on production's URL, and an archive that was left | [Four faults](bugs/drill-harms-production.md) |
| 21 URLs, 8 values of `keep_seconds`, 18 restore requests, and 10 calls with 4 lesser keys | Each was carried out or refused with a reason, and no key got past its scope |

One damaged object cost too much. A damaged snapshot could only be passed by `--to` an earlier position, which lost up to a day that the log still had. A damaged log object
needed a command for each idle tenant. `restore --from` and `--yes` mend those.

A wrong guess: snapshots of spread tenants took over a minute, with elections every few seconds. The trial's nodes ran with `-XX:TieredStopAtLevel=1`, under which the tables'
scans are very slow. With the usual options the same snapshots took 9 seconds.

Field traffic at 10,000 events a second cost 98 and 95 µs of CPU an event with a directory as the archive, and 91 in the run between them without one. Each run timed 15 seconds,
and the cost was still falling as the nodes warmed up. The machine was too busy to compare waits.

Not tried: a full disk, NFS, AWS itself, and pruning of logs, which takes hours.

## Left as it is

- A `--free-first` that is interrupted needs `--yes`, and then says that later positions are lost even if none is.
- `lost-ID` tenants make `backup verify` and `restore --all` exit with 1 until they are discarded. Since mended: backups leave out the copy that a recovery keeps, as no snapshot can be taken of it (`KeptCopyTest`).
  A tenant that has only lost its name is backed up like any other.
- For a moment after the control group's leader changes, `backup status` shows no snapshots.
- A restore is not paced. A neighbour's p99 went from 16 to 167 ms during one.

## Changed tests

| Test | Verdict |
|---|---|
| The salvage tests | Gone with their mechanism. `ArchiveRecoveryTest` demands equality where they allowed guesses |
| `AccessTest` | As strict: a key that may not call must still get 403, which comes before any 409 |
| `BackupWindowTest` | It lets a copy of the archive have a gap, but still demands every position that `status` reported, and an own `verify` without failures |
| `RestoreCommandTest` | It killed the cluster without knowing that the revocation was archived. It now waits for that |
