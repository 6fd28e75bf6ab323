# A restored cluster forked before it knew its archive

- **Found by** models testing erasures and recoveries in 0.5.1, as four tests that were expected to fail.
- **It showed** after a cold restore of copies that name no archive. An erasure before `backup set` missed identifiers that only the archive had, if it was purged first or named a phone that
  had changed hands. It missed them in any copy from `restore --as`, and it lifted an archived suppression in a later restore.
- **Cause:** the cluster took writes before anybody had said whether a later history exists. The recovery then had to join two histories, and
  [five](forked-floors-pass-for-later.md) [patches](forked-recovery-drops-suppression.md) [to](forked-recovery-halves-an-erasure.md) [that](forked-erasure-took-a-stranger.md)
  [joining](forks-floors-in-an-earlier-folder.md) each left a wrong case. An earlier entry rejected closing the window, since a restored cluster may never get an archive. Its operator can say so.
- **Fix:** from level 3 such a cluster refuses events and policies, and expires nothing, until `backup set` or `backup off`. Reads, keys, deletions and recoveries go on, since they part no log from the archive's.
  A cluster that goes on alone keeps the era of that restore, also through later ones. `backup set` then refuses an archive that has its tenants, unless a folder there comes from that era.

| Option | Outcome |
|---|---|
| Refuse while the catalog's old flag says that no archive was written since a restore | Every cluster that 0.5.1 had restored without an archive would stop at its upgrade. So the wait has a flag of its own |
| End the wait when the setting has any URL | `restore -t` gives a cluster an archive to read without a census, and would have ended it |
| Take a setting without a URL for `backup off` | The care of former archives commits such settings too. `backup off` is now a change of its own |
| After `off`, accept the old URL without a census | The new folder would bury the other history, whose deletions and removals still count in a restore |
| After a mistyped URL, still join the right archive | That is the same fork. The operator restores the copies again |
| Delete `ForkedErasures` | Copies at level 2 must be restored as 0.5.1 would, since its nodes may be among them. It is frozen |

- **Cost:** one more command after a cold restore without an archive. A cluster that left its archive before the copies, and then goes on alone, cannot return to that URL.
- **Left:** copies from before `upgrade finalize`.
- **Tests:** `HeldRestoreTest`. The drills and the promise check demand the refusal before they take the new step. The tests of joined histories run at level 2.
