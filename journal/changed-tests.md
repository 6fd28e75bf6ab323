# Tests that changed in 0.4.0

A model that had written none of the changes read every line that was removed from a test, checker, simulator fault or planted
bug since 0.3.0, and from tests that were new in this release. Most follow a changed signature or format. These needed a verdict.

## Made strict again

| Test | What had been lost | Now |
|---|---|---|
| `DoubtTest` | It took any doubt before the last value, where it had demanded that all lie at 5 | All lie at 5 if all three nodes rebooted. Otherwise the surviving leader may have logged an attempt first, and all must precede the acknowledged write. 300 seeds pass |
| `PlanningEndsTest` | 50 of its 150 seeds | It has them again, and they pass |
| `LeftoversTest` | An `accept-loss` that lay in a paused node had become a direct call with a time that was over. Nothing tested the time that the sender puts in | It has both |
| `CopiedClusterTest`, the snapshot from before a move | It passed because its two nodes were now moved one after the other. That is the case that was found, but two moved at once are still turned away, and had lost their test and known issue | It has both cases, and the second has since been fixed |
| `HeapWatchTest`, the stalled loop | Its limit went from half a second to ten, and the first look now comes at once, so any period passed | The heap grows only after 20 looks, which leaves half a second for each |
| `LostHistoryTest`, the power loss | It failed under the wait for listed nodes, and was given the missing node from the start | The founders run 20 seconds without it, as before, and none may object to it at any moment before or after it starts. See below for what stays lost |
| `FailingEntryTest` | The refusal to recover a spread tenant was rightly dropped, but nothing then recovered one after a failed entry | A test does, and demands the same counts |
| `MemorySharesTest`, the large star | A case that was expected to fail gave way to one on larger nodes, with pauses between its links. The old case still failed | It is back and expected to fail, and in the README. With pauses it passes |
| `CopiedClusterTest`, two moved at once | It passed because its nodes were now stopped in good order before the copy. Killed ones are still turned away | It has both cases. The second is expected to fail, and is in the README |
| `LateSuccessorTest`, which moved from `control` to whole nodes | The name was watched for 20 seconds at 50 ms, not 30 at 10, and a read that failed counted as right. A check of the dropped successor would have passed on no parts at all | The old pace, and every read must succeed. The name may be unknown for a while, but never the restored tenant's. The parts must be there |
| `SimulationTest` | After 60 seeds had missed a rare ambush, it could run up to 180, and 48 drills for 16, to meet every fault | It is as it was: 60 and 16 must do |
| `RejoinTest`, split in four | No case was lost, but its rejoin no longer checked the position of a page of held pairs | It does |
| `LostHistoryTest`, the node of the abandoned history | It had to admit a node of the later one at once, and was then given 5 seconds | At once again |
| `SalvageTest`, the holds that a profile remembers | It would have passed if the loss had left no such link | It demands some |
| `SegmentFormatTest.theFutureIsJudgedByTheVendorsTimeOfReceipt` | It rightly demands that a time 30 days ahead is [ignored, not refused](bugs/refused-event-comes-again.md). But nothing then showed that a refusal goes by the vendor's receipt too | The next case does, a millisecond past the new limit of a century |
| `ReinstatedSalvageTest`, the heir that was salvaged | It demanded three quarters of the links, and nothing showed that the rest are lost | A second case demands all. It is expected to fail, and is in the README |
| `OldRecoveryRestoredTest.andIsNeverUnknownMeanwhile` | It passed only by the luck of its seed | Another case tries ten timings. It failed until the cause was fixed |

## Weaker, and left so

| Test | Change | Why it stays |
|---|---|---|
| The drills | The operator runs `accept-loss` five times in 25 seconds, not twice | The drills had gained random restarts and lost messages, and the command exits with 1 while a shard waits. No check of data was eased. An order that works only when repeated would pass here, but not in `AcceptedLossTest` |
| `DiskEvidenceTest`, the directory at a reused path | It accepts a loss before it demands agreement | The test itself puts back two disks of three, and the group then rightly waits. Nobody may serve without the third, and every value must survive |
| `FailingDiskTest` (before 0.3.0) | A proposal that no follower can store waits, where it had to fail | It is in the leader's log and may yet commit, so a refusal would be untrue. The test demands that it completes once there is room, and that the group reports none until then |
| `ArchitectureTest` | `cli` may use `graph` | A dry run of `import` spells identifiers with the node's own code. It makes no cycle |
| The promise check's `rebalancing` | It went back to seven nodes, and then to 0.3.0's eight again | A rebuild waits for room, and its data needs seven live nodes. Its ballast is no longer slowed down, but the nodes are added a step earlier |
| `LostHistoryTest`, the power loss | It no longer shows that three founders go on by themselves while a fourth node is away | They no longer do. The old test was not wrong: this is the price of [never running a shard twice](bugs/leftover-replicas.md), and the changelog has it. `LateMemberTest` demands that the wait is explained, and ends with the node or a `vouch` |
| The promise check's `repair` | It excuses a retry at any end whose cut pair could link again | It had demanded the retry that [gives a phone away](bugs/repair-after-plain-unblock.md). The excuse has since grown to pairs that only a wait or a doubt holds. It forbids that retry at every end. It demands none at an end with over 100 partners, if its own block or over 256 others were lifted. Repair gives up only from about 450 held pairs, so `RepairAfterUnblockTest` demands the retry at 400 |
| The promise check's `load` | A new step without faults brings the 429 that the floods had to bring | The floods stay under every limit, so theirs came by luck. Any that they get is still judged, but none need come during a fault |
| `GrownClusterLossTest`, the late nodes after a fast clock | Both cases were deleted. No test of whole nodes shows that stall now | Its [fix](bugs/fast-clock-stalls-restore.md) lost acknowledged events and was undone. The stall is in the README, and in the next row |
| `DiskEvidenceTest`, the fast clock | It is expected to fail. It demands no stall on 20 seeds, but no longer a write and agreement, which a fix should put back | The same undoing. A new case demands that disks which go back with their notes are taken for old |
| `ControlLossTest`, restores while nodes are down | It names those nodes as gone, so it no longer shows that the control group reopens by itself | A restore now waits for the nodes that it lists, as `GrownClusterLossTest` demands. The 30 seconds and the checks of keys are unchanged |
| `LateSuccessorTest.oneWhoseShardIsListedIsWaitedForAndSaysSo` | The same | The same. It first demands that wait, with 503 and a problem that names the nodes, and then makes all its old assertions in the same times |

## As strict, for a changed behaviour

| Test | Change |
|---|---|
| `MemoryBudgetTest` | A stalled upload without a key gives way after a second, not 250 ms, as the [API](../docs/api.md) says. It must still give way at that very time, and new cases cover what does so earlier |
| `SegmentCallsTest`, `SegmentFormatTest`, `EverydayCommandsTest` | `stale` for `refused`, no `properties.email` beside the sender's own, and exit code 3. Each is in the changelog |
| `unconfirmed.txt`, `RepairTest`, `RejoinTest`, `EmailRulesTest`, both models | The third edition of the [rules](../docs/concepts.md). The models changed with the rules, so their agreement does not show that the new rules are wise |
| `DirectoryTest`, `MembershipTest` | Tenant IDs may now leap, so a new one need only be unused |
| The `kiosk` and `placeholder` storms | They excuse an email that is held as `unconfirmed`, after asking the node for that reason. They now run under the default policy |
| `FeedsTest`, `HistoryTest` | Each tenant now keeps a share of its shard's history, so the quiet one must exceed its share before anything expires |
| `DiskRuleTest`, `TimeLimitTest` | The scene is held still, by dropping rival candidates' requests or waiting for a leader that stays. The assertions are the same |
| `SalvageTest.whatNoLostEntryTouchedIsKept` | A gift's pairs [now stay held](bugs/salvage-remakes-block.md), and were retracted. It demands as many holds as before the loss, and that the gift stays apart when it is sent again |
| `FailingEntryTest` | A tenant whose log has expired can now be recovered, so `SalvageTest` demands the old refusal, where shards disagree |
| `CopiedClusterTest` | A copy must keep its cluster's ID, so the test no longer asks for another. It asks that the source is kept out, and is still expected to fail |
| `ShatteredStarTest` | It estimated a write set's size, and was expected to fail. It now demands that the writes leave the heap |
| `UpgradedTenantTest` | An event up to a day after the upgrade may have come from a fast clock before it. Both sides of that line are tested |
| `LaggingReplicaTest`, `SalvageTest`, `GatekeeperTest`, `ImportTest`, `RejoinCommandTest` | Cases lost their marks, with the same load and limits. The rest moved to shared steps |
| `FakeKafka` | It now keeps to `max.poll.records`, as a real consumer does. No assertion of `FeedTest` changed |
| The tests of profile IDs | The gap after a change of leader eased no test, model or judge |
| `OverwrittenWriteTest` | One test that was expected to fail became two: the ID, which passes, and the position, which does not |
| Three planted bugs | They patch the same logic where it has moved to |
| `LeftoverReplicaTest`, the late nodes | It demanded that the snapshots serve and one history then give way, which would lose acknowledged writes. It now demands that they never serve. It tells them which nodes are unheard, so `LateMemberTest` covers the real directory, and `LostHistoryTest` nodes that it does not list |
| Both `TestCluster`s | Paused nodes report no stall and take no order, as real ones do not. The tests of reopening also pass without that. "Three nodes report it" is "all do" in the older tests, which have three |
| `UploadOverloadTest` | Its senders grow their buffers by the node's own function, with the same seed, load and limit. With the old growth it fails, at 287 for 365. So it says nothing for a body without a declared length, which still grows that way |
| `SavedDirectoryTest` | It awaited an upgrade entry in a directory that needs none, which was wrong. There the position must now not move |
| `SegmentCallsTest`, `SegmentFormatTest` | An event from a fast clock is no longer refused at a day ahead. The old inputs are still sent, and must be `stale` or `unsure`. The cases that were expected to fail pass, the first with more demanded |
| `EntrySizeTest` | It logs the lifts itself, under the same limit. `HeavyProfilesTest` shows that a leader does so |
| `SweepCostTest` | The old case passes unchanged, and a larger one is expected to fail |
| `RejoinTest` | It retries emails first, as `--rejoin` does. It also passes in the page's order. Four cases lost only their marks |
| `CsvRowsTest` | A table that may be of screens or of identifies must be refused, where it was to be guessed. The old answer is demanded with `--ignore` |
| `FeedTest` | The late offset is planted, since the source no longer commits one. The test fails if an offset's topic ID is not checked. A topic made anew must now also arrive in order |
| `HistoryTest` | It demands the exact place of the cut. Its cutter is the test's own, so `FeedsTest` covers the real one |
| `DecodingTest`, `MessageFuzzTest`, `CallFuzzTest`, the simulator | They cover the new messages, and the simulator checks publications too. No fault or check was eased |
| `ReplayTest`, both models | Only the unreleased third edition changed |
| `SegmentFormatTest`, the receipt in seconds; `CsvRowsTest`, the phone beside a mobile | Their old rows stated the rules that undid an unlink, and merged colleagues across files |
| `GatekeeperTest` | It failed 2 runs in 10, when the report of an earlier refused peer came late. It now waits for the report of the peer that it called |
| `FakeKafka`, `FeedTest`, `MemorySharesTest`, `LaggingReplicaTest`, `SweepCostTest` | Their last changes add cases and keep the old ones. Kept fetches and denied topics are off unless a test asks for them |
| `HouseholdsTest` | Its limits on splits fell from 42, 17 and 116 to 38, 16 and 68 |
| `SalvageTest.orAsHeldWithALowerMark` | One test that was expected to fail became two. One passes if under 4% join. The other keeps the old demand, none, and is still expected to fail |
| `IdgraphClientTest.soDoesADecisionButNotALink` | A long upload must now carry `sent_at`, at an exact value. The longer `timeout` only keeps that value from depending on the test's speed |
| `WriteOrderTest`, behind an overloaded write | It lost its mark, covers both paths, and demands the 429 and the close too. The case that remains open is a new one |
| Both `SentCall`s, `CallFuzzTest` | They follow a header that is 16 bytes longer, and a renamed call |
| `SalvagedBlocksTest`, `SalvagedOutcomesTest`, `LateSuccessorTest`, `SharedPhonesTest`, `SharedValuesTest`, `MemoryNoteTest`, `RepairAfterUnblockTest` | Cases lost only their marks |
| `MembershipTest`, the bad first disk; `RevocationTest`, the node that hung | Both lost their marks, keep their old assertions and gained more |
| `TimeLimitTest`, the `PUT` that is saved; `LateCallsTest` | Their filters also catch the call that makes or spreads a tenant, which changed its kind. The assertions are the same |
| `ImportAgainTest` | It waits for the repair, without which the bug hid in 24 runs of 40. It is still expected to fail, and a timeout does not count as that failure |

## Testers' scripts

Seven scripts that first showed a bug could no longer give a verdict. Each was changed, still shows the bug on 0.3.0, and holds now.

| Bug | Why it gave none | Change | On 0.3.0 |
|---|---|---|---|
| [A forgotten gap](bugs/gap-forgotten-after-move.md) | A large profile now weighs twice, so the planner moved the neighbour and not the tenant | The neighbour has 125,000 cookies, not 72,000. Both are loaded on three nodes, where no tenant moves, and then three more join | Shows in 3 runs of 3, and not without the trigger |
| [A large reply](bugs/repair-reply-too-large.md) | Its set-up gets some 503s, as on 0.3.0, and a node now closes the connection after one | The client connects again when it is told `Connection: close` | Shows in 3 runs of 4; it always depended on timing |
| [New addresses](bugs/new-addresses-hang.md), after a restore | It waited for a decommissioned node to be `up`, and so failed on 0.3.0 too while the cluster served | That node must stay out. The seed in the control group stops one entry early, so that the best copy is on no seed | Shows in 2 runs of 2, and not with the old addresses |
| [A repeated rejoin](bugs/rejoin.md) | The command now rejoins nothing and exits with an error, which the script took for a failed set-up | That call must answer `duplicate`, with any exit code. The profile is compared as before | Shows, in 1 run of 1 |
| [Pipelined order](bugs/pipelined-order.md) | A node now closes the connection after a write that is `unavailable` | It connects again, but only if the node closed after an answer in doubt, and some pairs must be saved | Shows, in 1 run of 1 |
| [An older unblock](bugs/older-unblock.md) | The same closed connection | The same as for the large reply | Shows in 2 runs of 2 |
| [A stranded tenant](bugs/control-loss-strands-tenant-slices.md) | It waited for three restored nodes to reopen alone, and a restore now waits for the others | All nodes start before that wait | Shows in 2 runs of 2. Its set-up sometimes fails there too |

A model that had not changed them read the first three, and found each as strict. It did not run them. The first change to the fifth took any closed
connection and used a new one for each pair, so it would have passed a node that dropped every pipelined request. The model that checked it made it as above, and ran it.

A later reviewer found the last two as strict, and ran both on both releases. The stranded tenant still loses its shard, is set aside, and serves after `recover`.
Even the node that the backup lacks cannot start later: the restore waits for it too, and `status` names it.
The larger neighbour alone gave no verdict on a busy machine, since it moved before it was fully loaded. That reviewer added the wait on three nodes, which nobody else has checked.
It changes no check, and the script held in 3 runs of 3.

## Tests that depended on timing

`NormaliserTest`'s two tests of cost timed the hard text first, and the usual one once the compiler had made the code faster.
That alone gave ratios up to 3.25, where the limit is 5. The texts now take turns, and the highest ratio in 40 runs was 1.36.
The limits and the number of tries are the same, and both tests still fail without their fixes.

## Stricter than in 0.3.0

`NodeTest` floods through a follower again, and `RulesAgainstModelTest` demands giants of every seed. The simulator calls the
operator after a destroyed machine only if another has lost power since. The promise check allows a 410 only within a leap.
`greed` judges the content of answers, and allows a 503 only once the call's time is up.

`SavedRecoveryTest` demanded the old `log` and `changes` of a recovered tenant of 0.4.0. That tenant now comes back from its records, since [a replay could swap IDs](bugs/pieces-swap-ids.md).
The test demands 410 from both feeds, and every other answer as before.
