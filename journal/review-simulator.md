# Review: what the simulator judges, and the tests of recovery that went or changed

The verdicts are model-labelled, by a reviewer who wrote none of the code.

## What the simulator did not judge

As it stood, it passed 2,000 fresh seeds and 1,000 fresh drills. These gaps were then closed.

| Gap | Now |
|---|---|
| Ordinary seeds had no archive | About 40% have one, with its own faults, and end with a restored copy that the checker judges. That found [swapped IDs](bugs/pieces-swap-ids.md), [a hidden log](bugs/misdated-archive.md), [a census that never ended](bugs/census-waits-for-first-register.md) and [a restore that gave up](bugs/replay-gives-up-while-it-gets-on.md) |
| The checker's verdicts on repair, on held pairs and on the end of the changes were never run | All three are |
| Tenants had one set of limits and weak types, and never turned `confirm_emails` or `hashed_emails` off | Each switches between four random policies |
| No identifier got the 20 partners of a hub, and a `part` was rare | Strangers share a kiosk, and lend browsers |
| Clients drifted with the tenant's position, so after a leap they never named a stored identifier again | They drift with the count of events |
| Drills compared only exports, though the invariant names holds, marks and event IDs | They compare held pairs and outcomes too |
| No drill brought back a barred majority, so one planted bug went unseen | A step does, and the fourth drill catches it |
| `SimulationTest` ran 12 drills, of which only two had no archive, and no longer demanded a restart during a restore | It runs each step with and without one, and demands that again |

One expectation of the drills was wrong, and was replaced. They took every write that was acknowledged after the disks died for safe. But a home that outlives its slice's shard takes writes until the census,
and if a former home's log is lost too, `tenant recover --yes` drops them, as it says it will. They now join the past just before the operator consents to a loss, and at no other time. The rest must still be a prefix, with all that was saved well before the loss.

So was one of the seeds. They expected a cluster to heal alone when a founder's disk went back to before its first start. That disk is a second `init`, which the others refuse by design, saying to empty it.
The fault stays, and the operator now empties the disk 10 seconds later. Neither replacement has had a second reviewer.

Still not judged: automatic repair in drills, erasure, and more of invariant 8 than that such a shard has a leader. No drill copies disks in the middle of a recovery, which `RestoredRecoveryTest` does.

## Tests of the cluster, control and replication modules

| Test | Verdict |
|---|---|
| `RestoredRecoveryTest` | Too loose. Its main case was content with the data under any name, or with none, and dropped the check that the loser is freed. Each of its 30 cases now demands one outcome. In three the successor's shard goes back to before it was whole, while the original's has freed it: that loss is real, and must be refused without `--yes`. The cases of a second restore and of a later backup are back |
| `aTenantWithASliceOnAShardThatIsGoneIsSetAside` | Listed as moved, but it was gone, and nothing reached that verdict of the census. It is back, in `RestoredNamesTest` |
| `LateSuccessorTest`, `OldRecoveryRestoredTest`, `ControlLossTest`, `LostHistoryTest`, `MoveOfAnEarlierTermTest`, the salvage tests, five cases of `GrownClusterLossTest` | Gone with their mechanisms. This was judged from the names of their cases and their successors, and not line by line |
| `AcceptedLossTest`, `LeftoversTest`, `RetiredSeedsTest`, and the replication module's | As strict under the new steps |
| `LateMemberTest` | Weaker by design: unmarked snapshots may serve beside newer nodes, as the fault model says |
| `DiskEvidenceTest`'s two expected failures | They pass because their setups changed, to a restore and to a reboot. The first setups remain outside the fault model |
