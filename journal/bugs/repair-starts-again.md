# Automatic repair starts again, or waits for room

Two open bugs, which break the promise of repair within 10 seconds. Two seeds of the release run of 0.6.0 found them
after the freeze, and both seeds still fail. Neither bug loses a repair or gives a wrong answer, but **the delay has no
bound while its cause lasts**.

## Each change of policy starts the retries again

- **It showed** in seed 71020061, in a spread tenant. Two held pairs were due from position 847 and retried at 2452 and 2457. A third was due from 745, and an expiry ended that debt at 2286.
- **Cause:** `Repairer.withdraw` takes the rest of a step's retries out of the queue, without asking whether the policy really changes. The search lives only in the leader's memory, so the next `RetryJob` begins with the strongest pairs, as it does under a new leader. After an `unblock`, `RetryCandidates` takes every held pair, even one that has been retried since and stayed held. So the same pairs go first each time.
- **Evidence:** 17 policy entries fell between 745 and 2452, and the home changed leaders. The steps grew from 54 to 274 retries, of which often only 36 or 72 were saved before the next change.
- **The seed's epochs hold 12 events,** against 30,000 by default. A real tenant should need far more held pairs for this. That was not measured.
- **Fix to try:** after an `unblock`, take a pair only if its reason is still the block, or if it could link now. A saved retry replaces that reason, so the replicated state would itself record the progress, for a new leader too. The model must then agree on which retries are due.
- **Test:** `OverdueRepairTest.alsoWhileThePolicyKeepsChanging` is expected to fail. With 1,001 held pairs and a change about every 100 ms, 10 seconds bring 8,472 automatic events and none for the last pair. It is retried in time without the changes, and once they stop.

## An automatic block waits for room, however small

- **It showed** in seed 71020630. Nodes had 10,000 to 250,000 bytes of memory from 2.4 to 12.6 seconds. A block was due from position 210 and saved at 394.
- **Cause:** `Repairer.thoseThatFit` leaves out a block that `BlockCostEstimator` refuses. A node that is far enough over its memory has no room for any block that cuts a link. A step that is left with no events also rests all of the tenant's repair for 2 seconds.
- **Evidence:** the block was refused ten times for lack of room, and admitted at the second try after the memory came back.
- **The list of known issues** had this only for huge hubs, and its expected failures in `RoomForBlocksTest` send only an operator's blocks.
- **Fix to try:** let a small automatic block draw on the reserve for retractions and erasures. One that fits nowhere must still wait, so the promise needs that exception in any case.
- **Test:** `OverdueRepairTest.alsoWhileANodeIsOverItsMemory` is expected to fail. The block comes in time with enough memory, and once the node has room again.
- **Failed attempt:** a first version of the test saved the links and then restarted all nodes with too little memory. The block was saved all the same, either before the restart or before the first survey after it. The test now has one follower come back short while the links wait for their quorum.

## Does either hide something worse?

The judge stops at the first failing tenant, and forgets a debt once it is late. So it could have missed a repair that
never comes. Both seeds were replayed with a scratch copy of `RepairCheck` that has no time limit, but still demands
every repair by the end. Both passed all checks, for every tenant. The judge in the repository is unchanged.
