# `status` was silent about shortages, or gave unsafe advice

- **Found by** a model that filled disks and memory, and made disks fail, on real nodes under load. Nothing was lost.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| 429 for all links with 100 or 200 MiB free, and no problem | Links stop at 256 MiB, and `disk_full` began at 64 | `disk_low`, from the test that stops links | `ShortageEndsTest.disksThatAreTooFull…` |
| The same with the memory of three nodes full | The planner listed full nodes only if there were over three loops | It always does. A node also lists `memory_full` itself, from the survey that refuses links | `RoomTest.threeNodesOfOneLoop…`, `ShortageEndsTest.threeFullNodes…` |
| A tenth of the writes when one disk call in ten failed, and no problem | Only a write that was stuck for 10 seconds counted | `disk_flaky`, if two writes began to fail within 30 seconds. It starts no rebuild | `FailedDiskTest.soIsOneThatFailsNowAndThen…` |
| With two failed disks, `status` said to start their running nodes, or to empty them | The texts assumed one bad disk. Emptying two can lose writes | They say to repair first, and when an empty disk is safe | `FailedDiskTest.nobodyIsToldToEmptyTwoFailedDisks` |
| The 429 said "add nodes" for failed and short disks | One text served every cause | It points to `status` | |
| `no_room` spoke of zones, though none was set | The same | It does so only if there are zones | `RoomTest.aTenantThatFillsThreeNodesIsSpread…` |

- **Cost:** three new kinds of problem, which the alert `IdgraphProblem` covers. Nodes of 0.5.0 do not report them. `disk_flaky` sees only the log's writes.
- **Wrong guess:** that `memory_full` begins with the first 429. Links with long identifiers are refused a little earlier, with advice of their own, and `no_room` covers that.
- **No bug:** the same run suggested that a shard which "serves nothing" still answered lookups. A second model repeated it on real nodes with a tenant on each of eight shards. The two that were listed as stalled gave 503 to
  lookups, through both nodes that it asked. The other six had a leader with a sound disk, answered lookups, gave 429 to writes, and were not listed as stalled.

## Still open

Neither was attempted. Both tests are expected to fail, and each has a twin that passes with more space or a fifth node.

- **No replica leaves a disk that has no room for a checkpoint.** A learner needs one from after it was added, and the sender writes that to its own disk first, down to 128 MiB free.
  Using the log's reserve would help only shards of under 64 MiB, and could stop retractions. Sending a snapshot without a file is the fix. `ShortageEndsTest.andOffThoseWithNoRoomForACheckpoint`.
- **A fourth node makes no room for three equal whole tenants.** One node keeps three of the nine replicas. Spreading a tenant makes it half as large again, and by calculation
  the nodes would then be fuller than a move may make them. `ShortageEndsTest.aFourthNodeMakesRoomForThreeEqualTenants`.
