# A second reading of five changed tests

A model that wrote none of these changes compared each test with its earlier form. † marks a test that is expected to fail. Each such failure was read, to see that the demand
fails and not the setup. No fix was tried here.

## `FlowControlTest`, in place of `WriteWindowTest`

It was weaker, and five old cases had no successor. The two models differ: the old one had even arrivals, and refused a request at once if the line was long.

| Old demand | What the door does, on three seeds | Now |
|---|---|---|
| Nothing waits 2 s after a flood | It takes 3 s, or 2 on the fastest cluster. The test allowed 5 | It allows 3. † `twoSecondsAfterAFloodNothingWaits` |
| A queue under 0.7 s | 0.27 and 0.69 s at 150 and 50 requests a second, but 2.2 s at 10. The least credit is 6 MiB | † `theQueueOfASlowClusterIsAsShort` |
| The same with two full shards | 0.23, 0.55 and 1.9 s. The case had gone | It is back, with 2.5 s for the slow cluster. † `norToThoseOfASlowCluster` |
| 80 to 130 requests a second, of 200, while followers are behind | 21 to 42 from the third second on | † `andOnlyByAboutHalf` |
| Full credit 5 s after they have caught up | Nothing waits after 2 s. The test allowed 8 | It allows 4 |
| A slow cluster at 90% of its rate delays nothing | Holds. Its successor has a cluster ten times as fast | Back |
| One full shard delays nothing | Holds | Back |
| Nor does a backed-up shard whose followers are behind | Holds. The four cases with followers had gone | Back. Only that shard's followers are behind, where the old signal was for a whole node |

Two old tests asked for the size of the window and the weight of a refusal. They went with those mechanisms.

## `StarvedMachineTest`

It was weaker, and one name was untrue. We had thought that the gaps between trials still grow. In two simulated hours a machine was tried after 496 s, and then every 879 to 884 s.
Each trial adds as much starved time as the last, and that is forgotten at a fixed rate. 0.5.1 waited 1, 4, 16 and 60 minutes. So a machine that is always starved now slows its shards four times an hour, and not once.

| Old demand | Now |
|---|---|
| The gaps grow | † `andEverMoreRarely`. The passing test runs an hour, not 20 minutes, and demands four trials, over ten minutes apart |
| An emptied machine is refilled within 2 minutes of being fed | It takes 44, by design. † `anEmptiedMachineIsRefilledWithinTwoMinutesOfBeingFed`. It contradicts the demand that nothing moves for ten minutes, so a fix would have to tell a burst from a cure |

## `EpochMessagesTest`

No release had the first form, in which no question left a machine that has the slice. Now 362 of 1,966 do. A near replica was asked first for 270 of them, and the test takes the other 92 for
questions whose own loop has the replica. Its bound of a third has room. The old demand is † `andThenNowhereElse`. The renamed call in the test of epochs for each tick lost nothing.

## `ScratchWarmUpTest`, in place of `WarmUpTest`

It demands more of the traffic and the log, but had lost two things. Both hold, and have a test again.

- It deletes a killed warm-up's files itself, so nothing showed that a starting node does. `NodeProcessTest` now does.
- Its time limit is an hour, so nothing showed that a warm-up ends with its time. A second case does.

With `--warm-up 0` such files stay. That is from the code, and was so in 0.5.1 too.

## `BusyRebuildTest`

Of seeds 1 to 220, the same four fail both cases in which the leader changes: 75, 102, 125 and 217. The other four cases pass on all 220. Each failure is one more checkpoint, and the copy ends.
That is the [known limit](bugs/copy-begins-again.md). In each, the next leader dropped old log within a second before it was asked to keep it. In three, that was after the copy had begun, since the first request waits for a heartbeat.

† `wheneverTheVotersWriteTheirCheckpoints` tries seeds until one fails, so it does not depend on those four. `thatCostsOnlyOneMoreCopy` demands at most two on them. The case with one change of leader now has three seeds, and demands that the replica catches up.

Our first tries found no failure in 120 timings and 440 seeds. They were wrong: each run waited for the last write of the one before, and so wrote nothing.

## Tests on the real clock

Five runs at a time shared eight cores, on a machine with a load of about 60 to 90. None failed: `KafkaStampTest` in 21 runs, and `ScratchWarmUpTest`, `FieldBenchTest`, `NodeProcessTest` and
`OvertakenLookupTest` in 20 each. That was before the sixth case of [the wrong stamp](bugs/erased-link-gets-next-holders-id.md) was fixed. The first and the last then passed once more.
