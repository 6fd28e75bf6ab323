# The first 60 seeds needed luck

They stopped meeting a parting word.

- **Found by** CI, after the fixes to unmarked snapshots and receipts. No seed broke a promise.
- **First guess:** the new bit in a node's note kept replicas from returning by their word. It was wrong. Of seeds 1 to 300, nine met that return before the fixes, and eight after them. Five are the same seeds.
- **Cause:** the test. At that rate, 60 seeds miss it after one in six of the changes that shift the simulator's random numbers.
- **A first replacement** went on from seed 61 until one met it. A second reader found that weaker, since one seed of 360 would do.
- **Fix:** the 60 seeds keep their other demands. `atLeastOneSeedInSixtyAdmitsAReplicaByAPartingWord` demands the old rate of 300 seeds. It is a `long` test, and had no second reader.

## The other events

That test went with the parting word. But the 60 seeds met their other listed events by luck too, and any change to the product draws their runs anew.
`Scenario.Aim` now gives seeds in a row, in turn, what the rare events need, and the storm's time begins only once the first fault has struck.

| Event | Before, of 240 seeds | Now, of the seeds that aim at it | Such seeds in the first 60 |
|---|---|---|---|
| A collector's call for several tenants | 11 | 16 of 22 | 6 |
| A search of the archive after a purge | 16 | 17 of 17 | 5 |
| Every disk copied | 17 | 9 of 9 | 2 |
| An ambush at `PLAN_EPOCH` | 21 | 20 of 21 | 5 |
| A home that moves | 29 | 17 of 22 | 6 |
| An automatic part | 31 | 21 of 22 | 6 |

At the old rates about one change in eleven failed the test for no reason. At the new ones it is under one in 1,000. Running further seeds until all are met lost again, for the reason above.

## Pinned seeds

Five seeds were kept as tests. A change alters a seed's run, so they soon tested nothing. Each is now a script, and each script fails once its fix is taken out.

| Seed | Test |
|---|---|
| 5004002 | `MisdatedPurgeTest` |
| Drill 9600360 | `SilentHeirTest` |
| Drill 9900029 | `SpreadRecoveryTest.aRunThatAnotherLeadersHasOvertakenReportsNoLoss` |
| 51010613 | `PurgingTest` |
| 51017732 | `UndecidedTailTest` |
