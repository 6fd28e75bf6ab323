# Second reading of the tests that changed for 0.5.1

Model-labelled, by a reader who wrote none of the changes. It read the diffs of `39f89e82..485b3897` in every test, checker
and oracle that lost or changed a line. It ran nothing, and did not read the tests' changes in `99909a71..39f89e82`.
† marks a test that is expected to fail.

## Weaker

| Test | Lost demand | What is left |
|---|---|---|
| `LateEventsAfterErasureTest`, both "stays refused" | An erasure that was refused before the upgrade stays refused after a split. Both passed | † and a known issue. The case of a revert's unlink was gone, and is back as † `itStaysRefusedAfterARevert` |
| Its `soDoesOneThatHasGoneBackToBeforeItsUpgrade` | An `unsuppress` at the suppression's own time acts. The case was †, and passes under a new name with a time 5 ms later, at the floor | Back as † `itTakesAnUnsuppressAtTheSuppressionsOwnTimeToo`, with a known issue |
| `RevertRetriesTest.herOwnEmailThatCameAfterAWrongOneJoins`, `soDoesHerCard…` | Her own email or card joins after the revert. Both passed | † and a known issue |
| `UpgradedAgainstNewTest` | An upgraded tenant equals a new one after a held pair was repeated. All such links are left out of the past, though only the rank of rival claims should differ | Back with the old seeds. Two editions pass. The third fails at seed 164 on the rank of rival claims, and is † with a known issue |
| `AcceptedLossTest.aSuccessorThatIsDownDuringARestoreKeepsItsWrites` | The nodes may stop right after the move. It failed, and now waits 5 seconds | † in `GrownClusterLossTest`, and a known issue. No fix was tried |
| `clients.ts` in the promise check | The cluster's key changes policies under faults. A tenant's key does it now | The † in `RemadeTenantTest` passes again, but the check was not put back |
| `RemadeTenantTest.theNameWaits…` | At level 2, a `PUT` of a deleted name waits while the old home is cut off. A deletion from an archive still leads there | Level 1, and a restore at level 2 |
| `TestClient` | An admin's call succeeds at its first try. Three wrong "stood still" refusals in a row now pass | Every other 503 still shows |
| `ArchivedLogTest`, `WriteCallTest` | 5 extra calls to the store became 7. Only proposals count among entries | Both follow new formats |
| `test_retry_after_is_obeyed` | The whole retry equals the first request. Only `sent_at` had to differ | Its path and body |

## Reversed by a fix

Each demands the new behaviour as firmly, but the old demand is a cost of that fix.

| Test | Lost demand |
|---|---|
| `LaggingReplicaTest` | A slow voter delays no write in a cluster without a spare node |
| `PartingWordTest` | A witness may restart, and no operator is needed |
| `LateMemberTest` | After a power loss, three founders go on without the three late nodes |
| `RemadeTenantTest.theFarSideServesNoDeletedTenant` | A deletion succeeds while the home is cut off |
| `FirstStartTest` | With `latest`, the source goes on by itself past an offline partition with older records |
| `LeftoverReplicaTest`, `SharedArchiveTest` | `accept-loss` needs no name, and a copy from an archive that was left needs no `--yes` |
| `WriteOrderTest` | A connection takes writes after a part timed out unsent |
| `doubts.txt`, three scenarios | A first email that brings a second phone joins unconfirmed. Recipients still stay out |
| `UnknownHistoryTest` | An expired browser that had one user can introduce |
| `DiskEvidenceTest.norAreTheyWithoutARestore` | Two disks that went back serve after a fast clock. It was † |

## As strict

| Test | Why |
|---|---|
| `ForkTest` | A filter now makes the fork, and its assertions stay. The old steps are a new case, on one seed, in which nothing may serve |
| `RollingUpgradeTest`, `LastRelease` | The background checker is an addition. It ignores the exit code and incomplete comparisons, but the strict run at each stage stays |
| `IdentityWatch` | It excuses only a founder that drew its ID again and returns to the cluster of its earlier disk |
| `Households` | A comparison is repeated only if an unanswered write appeared during it. A missing acknowledged one is still judged |
| `SnapshotRestoreTest`, `LookalikeEventsTest` | Old assertions stay, and cases are added |
| `OpenColdRestoreIssuesTest` | All five cases have moved, with their assertions and without † |
| `OverwrittenWriteTest` | The unacknowledged write may now be void. Its position must give 410 in every case, which replaces the comparison of digests |
| `MemoryNoteTest` | The † about a running clone's note is replaced by a check that such a note shows as in use |
| `upgrades.check.ts`, `nodes.ts`, `calls.ts` | Calls end before the next fault, and are still judged. The operator avoids paused nodes. Changes must outlive the log, and give 410 after a purge |
| The model in `testkit`, `ScenarioTest` | They follow the new rules, so they are no independent evidence for those. Scenarios' links have no ID, which `LookalikeEventsTest` covers |
| All others | They lose a †, gain assertions, share a setup or follow an interface |

## Promises, against 0.5.0

`docs/guarantees.md` is no weaker: it drops one exception and narrows others. These statements elsewhere are narrower.

| Page | 0.5.0 | Now |
|---|---|---|
| README | Data is unavailable while two replicas are down | Also if one is down and another has lost power |
| `api.md` | Sending an event again is always safe | Except after a loss |
| `api.md`, `concepts.md` | `subject` gives all that is kept | It may be `truncated`, by size or after two seconds |
| `concepts.md` | Expiry frees memory | A used browser leaves a hash, and an old identifier may stay 30 days longer |
| `concepts.md` | A second email on a browser undoes an introduction | A possible gift does so only once it is confirmed |
| `concepts.md` | Segment's `identify` confirms | If its email fields agree |
| `concepts.md` | The purge positions pass an erasure | A redelivery lowers them again |
| `operations.md` | A deleted name can be reused at once | Once every shard has logged the end. A deletion gets 503 while the home is stalled |
| `operations.md` | Without the control group, unknown keys and tenants get 503 | So does a change of policy with the cluster's key, though it is saved |
| `recovery.md` | No such wait was stated | After a power loss, all shards wait while two nodes are missing |

## What became of them

A second model, which wrote none of the changes either, went through the first and the last table.

| Test | Now |
|---|---|
| `clients.ts` | It changes policies with both keys |
| `RemadeTenantTest` | `soItDoesAfterADeletionFromAnArchive` has the level 2 case. Through the far side that `PUT` would succeed, but no way into that state was found: a restore ends no tenant that the cluster has, and a census none that has served |
| `TestClient` | It resends only if its own thread has seen the JVM pause too |
| `AcceptedLossTest` | The bug is [fixed](bugs/tenant-needs-the-shard-it-just-left.md), and the wait is gone |
| `test_retry_after_is_obeyed` | It compares the whole request but for `sent_at` |

Each narrower statement but one is now a known issue, and these tests, which are expected to fail, demand the stronger one.

| Statement | Tests |
|---|---|
| Two replicas down | `SecondFaultTest.soItDoesAfterOneOfThemLosesPower` |
| Sending again | `LookalikeEventsTest.anUnlinkThatIsResentAfterALossSparesANewerLink` |
| `subject` | `LargeSubjectTest`, `RetractionWalkTest`. 0.5.0 had the same limits of size, unstated |
| Expiry | `OpenRemovalIssuesTest.soIsTheHashOfAnExpiredBrowser` and `soDoesALoneOneOfTheThird` |
| Introductions | The product keeps the stronger statement again, and `OpenSecondContactsTest.soDoesAnUnconfirmedSecondPhone` passes |
| `identify` | `IdentifyPhoneTest.herNewEmailIsConfirmedThoughTheContextHasHerFormerOne`. 0.5.0 behaved the same |
| Purge positions | `PurgedToTest.norDoesOneRedeliveryUndoHerPurge` |
| Deletions | `RemadeTenantTest.aTenantCanBeDeletedWhileItsHomeIsOutOfReach` and the case after it |
| Policies | `RemadeTenantTest.soItDoesAtTheFirstLevel`. The product keeps the statement at level 2 |
| Power loss | `LateMemberTest.andOnlyThoseOfTwoMissingNodes` |

Some of these contradict a test that passes, such as `theFarSideServesNoDeletedTenant`. They record what a fix has cost.

## The last changes

A third model, which wrote none of these, compared their assertions over `2aa3f72b..8f95d920`. It took `thefts.txt` from `5edda3a4`, and
`rebalancing.check.ts` from `492bf4b3`. It ran only `MemorySharesTest` and `RestartedGatewayTest`.

| Test | Verdict | Why |
|---|---|---|
| `SimulationTest` | Weaker in one demand | The 60 seeds still keep every promise. A parting word must now be met in one of 360 later seeds, and only among the `long` tests, so a rate that fell sixfold could pass. A [later replacement](bugs/first-seeds-need-luck.md) demands the old rate of 300 seeds |
| `rebalancing.check.ts` | Weaker in one demand | Each of three moves had to begin unaided within 90 seconds. Once the ballast is spread, a node is added after 45, and the move has 90 more. So a planner that stops after that spreading passes. Each fault still follows a move's start, and the final demands stay. Not put back: the old wait has failed on nodes without room |
| `MemorySharesTest.oneThatGrewPastItsRoomInOneBurstIsRefused` | Lost, and back | It demanded that a hub which outgrew its reserve is refused, and a neighbour then writes. That state [is still reached](bugs/concurrent-senders-outgrow-block-reserve.md), so `oneThatTheyGrewPastItsRoom…` demands it again |
| Its `aStarThatGrewInOneBurstCanBeBlocked` | Unchanged, but shows less than its name | It lost its †, yet the same block is refused two seconds later. That case is now † |
| `RestartedGatewayTest` | As strict, after an addition | The three old cases ran only without dates, as at level 1, and now run with them too. The two that lost their † have the same assertions, but hold only at level 2 |
| `ManyHeldPairsTest.aSplitThatAPartOvertakes…` | As strict about retries. Its old events are reversed by a fix | A confirmed link meets the same two assertions. The unconfirmed one must now stay apart, as the manual of 0.5.0 says |
| `thefts.txt`, three scenarios | Reversed by a fix | `L1=E1` after a gift became `L1/E1`, as that manual says too. Each merge that was forbidden still is, and `E1/E2` is new. The cost is a split until her next plain link |
| `WarehouseFilesTest` | Reversed by a fix | `import` said that the rows "were not saved", and now that they "may not have been", even where every attempt was refused. The count, exit code and data are demanded as before |
| `GrownClusterLossTest` | Stricter | It loses a †, and gains writes, an erasure and a move back |
| `AcceptedLossTest` | Stricter | The wait of 5 seconds is gone |
| `ShortageEndsTest` | As strict | Cases are added. The old ones keep their padding of 470 |
| `TestClient` | Stricter, but not as in 0.5.0 | A "stood still" is resent only if the JVM has paused for 100 ms since 3 seconds before the call. On a busy machine that can still excuse a wrong one |
| `test_faults.py` | As strict | The stub also answers the read of the tenant's ID. The held request is still the unlink, which must get 503 and cut nothing |
