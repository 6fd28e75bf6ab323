# Review of the late changes of 0.6.0

A model that had written none of them read these at 6b5f4f4d. It started no nodes, and ran only `InterruptedRestoreTest`.

## Changed tests

| Test | Verdict |
|---|---|
| `InterruptedRestoreTest.halfRestored` | **Weakened.** See below |
| `BackupWindowTest.assertPruned` | Looser, and rightly. The original demanded the deletion of an object that the oldest snapshot needs after a jump of the clocks. The exception is one upload for each shard and an empty object before it, whatever the manifests say |
| `ForkTest` | As strict. The original runs stay. Only the staggered ones now reach two histories, and the test demands that some do |
| `rebalancing.check.ts` | As strict. The original has its workload and its verdict. The added test checks only that moves begin |
| `SavedDirectoryTest`'s wait | As strict. It is in the setup, and keeps the test from taking a second disk away during a restore |
| `RemadeNameTest`, `RemadeNameCommandsTest`, Python's tests of remade names | As strict, with and without numbers. The case of a batch without numbers was expected to fail and is gone, so nothing pins that bug of level 2 |
| The two tests of a quota in doubt | The same assertions. Java's runs without numbers, and Python's with them |
| `RoomForBlocksTest`, the new case of `StoppedUpgradeTest`, and the tests that lost `@ExpectedToFail` | Stricter |
| `RevertedGraph`'s limit on a request | The default is the same |
| The console's tests | Stricter. Where they now follow a suggestion, they first demand that nobody is drawn |

**The half-finished restore.** Consent to lost erasures implies `--yes`, which reads the whole snapshot before it loads any. On the test's slow store a probe showed loading begin after 58
seconds, hence the longer wait. But a restore that nobody asks after is called off at 60. So in `aSecondRunTakesOverFromOneThatIsStillGoing` the first run ended by itself, long before the second
began to load. The replacement slows the store only once loading has begun, waits 50 seconds as before, and demands that the first run is still going and then fails. With `Restores.giveWayTo`
switched off both forms pass, so this test does not cover that call.

## The record checker

- That a block undoes an introduction is in [the manual](../docs/concepts.md#introductions), and the checker now demands it.
- Which pairs are provisional is not all in the manual. The checker follows the test kit's model, so it cannot find a mistake that the model shares. Only one of its tenants has introductions.
- `duplicate` passes only for a `release` whose own ID had an unknown outcome. That is right, though the story then does not see the pair linked.

The other differences from the earlier checker follow the new default of `weak_joins` and `profile_of`, or add checks.

## Faults that were said to have no fix

**A [revert frees a rival's claim](bugs/revert-frees-an-identifier.md): refuted.** The two histories differ in the key that sent the repeat. The node sees that key, and drops it to keep repeats cheap. One bit
on the pair, or an entry in the effective log for the first repeat by another key, would let `FreedClaims` treat it as it treats any other. Even without that, a pair that is newer than the range
was repeated by somebody, and holding the claims beside it is safe. Both have a cost, and neither was built. The row is back in the known issues.

**A [false 410](retries-and-names.md) after all control members restart: upheld.**

| Attempt | Why it fails |
|---|---|
| Store the deletion's date | A clock that is 2 seconds slow gives both histories the same date |
| Keep the age across a restart | Only a wall clock spans a reboot |
| Read a fresh number before each first attempt | It must pass the control group's barrier, and writes must go on without that group |
| Hold the name back until the lease on keys has run out | A majority that is cut off keeps its lease, and hands out old numbers |

The refusal is the safe side, and is explicit. The opposite leftover, where a pause of under 2 seconds lets a retry pass a deletion, is a wrong result within the fault model. It was only in the journal, and is now a known issue.

**A [majority that is cut off from a revocation](key-lease.md): upheld.** It gets the same messages as beside a dead control group, when it must serve. Committing only with a majority leaves the key
working too, and keys that expire would end service in a long outage. The promise was too wide, though. It spoke of half of the cluster, but nodes count the members that they last knew. Three of five that are
cut off go on, even after the rest has grown to ten. The guarantees now say so.

## Late changes to the product

| Change | Verdict |
|---|---|
| [The extent has the removals' end](bugs/lost-end-of-removals.md) | Sound. It is written only at level 3, after the object that it counts, and only rises. Names of records do not order two that differ only in removals, so a failed delete can hide the newer one until the log grows. That falls back on the earlier behaviour. Deleted tenants keep their entries |
| 04e4f083, undated snapshots and uploads | Sound. The replacement needs a sure and later time, so it cannot repeat the date and loop. A replica that has left now refuses, as a deposed leader does |
| c1031973, serving beside a fork | Sound within the fault model. Every doubt from level 2 leaves a mark, which only a census or a restore's hold replaces. Any census counts, so a cluster that has accepted a loss stops too. Trusted disks that are rolled back raise no doubt, so their side no longer stops at a fork. That was outside the model already |

## The manual

The known issues and the fault model gained the cases that only the journal or nothing had: two of lost removals, three of unmarked clones, a revoked key beside a stalled control group, lookups that count
twice, and two misleading messages. They are as their finders reported them, and were not reproduced. The design now lists what level 3 adds to the formats. The changelog had one outdated row, on forks, and lacked two changes.
