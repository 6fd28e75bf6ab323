# The promises on the new write and lookup paths

A model that wrote none of that code ran these on real nodes. The verdicts on tests are model-labelled. The machine had 32 cores, at a load of 15 to 160.

## The fault tests

At `71d7d568` all 18 `faults` passed. In the promise check no verdict failed but `timing`, once.

| Part | At `71d7d568` | Afterwards |
|---|---|---|
| `disks`, `load`, `losses`, `outages` | Passed | Not run again |
| `field` | `timing` failed just after a start | Passed in its one run with [two fixes](bugs/first-digest-holds-http.md) |
| `rebalancing` | Five nodes were full in the fourth step | Passed in both runs with rations |
| `statements` | A flood did not overload its tenant, here and in a second run | That statement passed four times of four with a second flood |

The counters are sums over nodes and their starts. They were sampled every few seconds, so they are a little low.

| | `faults` | `field` |
|---|---|---|
| Parts sent together; alone | 0; 37,123 | 4,076,316; 40,510 |
| Repeats with a hint; without | 7.4; 2.9 million | 18.9; 0.7 million |
| Epochs; on a tick; early | 30,361; 28; 18,868 | 20,816; 17,625; 9,762 |
| Lookups answered from the tables; that met a write | 32,165; 88 | 1,896; 1 |

So only `field` makes collectors' calls, and it cuts no network. No standing test on real nodes has both.

## Two tests were wrong

A second model read the rations and the new timing of calls, and found them as strict. It has not read the second flood.

**`rebalancing`** had tenants that grew by the second, on nodes of a fixed size. Its ballast was blamed before, but the shard that fills grows by 0.1 MiB a second, several times the ballast's share.
When `no_room` first came, five nodes held 190 of their 320 usable MiB, and large profiles count twice. Now the villages and the ballast have a ration of new batches for each step, about what idle cores send.
Past it they keep their pace with redeliveries, and one batch in ten is new. Nodes, faults and assertions are the same. The first ration, 450 a step, passed, but would not have saved the failed run. So it now follows the number of nodes.
Larger nodes were rejected, since the rebuild would no longer be tight.

**The flood in `statements`** now mostly waits in the nodes' windows and is saved, so nothing was `overloaded`. It stays, and a flood of small bodies with many pairs follows it, under the same assertions. Of that one's 30 requests, 22 to 24 are refused at the home.

## By hand

| Tried | Result |
|---|---|
| 20 collectors with links and unlinks of 48 tenants, 8 of them spread, and timeouts of 1 to 7,000 ms. Five pipelined. Six spread tenants were stuck, and eight times a stuck tenant's home leader was killed or paused | Of 1.6 million logged events none was there twice, out of order, or behind a gap in a pipeline. All 679,804 acknowledged unlinks were `applied`, at their place in the log. No write was `overloaded`, so that was not tried |
| The 33 tenants beside them that kept their shards, for 17 seconds | All 3,438 events with a timeout of a second or more were applied. A request still waits out its `timeout` for a stuck tenant |
| Twelve such collectors beside the three network cuts of `faults` | The same, for 457,142 events |
| Another tenant's key, another tenant's name, a write key and no key, pipelined behind a good key's lookups in four forms | None of 5,760 read anything |
| 40 revocations under such lookups, 4 deleted tenants, and keys suspended by a restore | None of 4,200, 2,112 and 120 later lookups read anything |
| 220,000 lookups while a leader was paused, had its loop stopped by a debugger, or lost both peers, each for 12 seconds or more | No default lookup was stale, and none went backwards. One with `at_least` was at most 1.5 seconds behind |

In the first of two runs, two default lookups counted as over 8 seconds with a stopped loop. The script had taken the start of the next pause for that time. With that mended there were none.

## Tests changed since `502389d4`

| Test | Verdict |
|---|---|
| `SavedRecoveryTest` | Right. No log has the giant line, so a replay could give one person another's ID. It still demands every other answer, and 410 from exactly two feeds. But it no longer replays a real log of 0.4.0, and a recovered tenant of that kind loses its feeds |
| `MixedWritesTest`, `RetriedRequestTest`, `LateCallsTest` | As strict, for the one method |
| `MalformedRequestTest`, `TurnsTest`, `PieceIdsTest`, `MisdatedArchiveTest` | Stricter or wider |
| `WriteWindowsTest` | Gone with its class. `WriteWindowTest` has cases for refusals and for a quiet tenant |
| `MemoryBudgetTest`, of slices | 94 bytes for a measured 93.06. Fair, but it has now risen three times from 85 |
| `OperatorCallsTest`, and `calls` in `statements` | Another method gets the 405, since `DELETE` now exists |

`DestroyedClusterTest` could destroy its cluster before a slow sender had made its export, and then asked for a restore to position 0. It now waits for the exports.

A second reader (model-labelled) found the flood of pairs in `across.ts`, and the wait for the export in `DestroyedClusterTest`, as strict as before: every assertion stays.
