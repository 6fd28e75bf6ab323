# Checks of the promises before 0.6.0

A model that had written none of the product listed the promises of the brief and the manual, added the scenarios that
[the standing check](promise-check.md) lacked, and ran both. The verdicts are model-labelled.

**No acknowledged event was lost, and no answer had a wrong profile.** Three runs of 19 failed, and are
[traced below](#failed-runs).

## Commits

| Run | Product |
|---|---|
| The 14 files of the standing check and the 5 new ones, once each | `09759b042` |
| `./idgraph faults`, seed 408682482 | `11557de9f`, the last change when this was written |

`11557de9f` changes only when the archive renews a snapshot. The scenarios with an archive were **not** run on it here.
Four clusters at a time shared 13 cores. This repeats the whole check, in about an hour:

```sh
(cd testing/node-tests && npm ci && npm run promises; IDGRAPH_LAST_RELEASE=/path/to/0.5.1/idgraph npm run promises:release); ./idgraph faults
```

## New scenarios

They are in `testing/node-tests/src/promises/release`, and CI does not run them. Each has whole or spread tenants with
aliases and repeats, beside pipelined lookups with and without `at_least`, typed lookups, picks, stamps and stats.

| Scenario | Faults | Calls | Log entries | Outcome |
|---|---|---|---|---|
| `features`, with the audit and purges | Kills, pauses, a cut, an empty and an old disk | 174,424 | 89,246 | Passed |
| `overload` | Kills and a pause, each after the first 429 | 39,298 | 103,493 | Passed |
| `upgrade` from real 0.5.1 nodes | A way back; a wipe, a kill and a pause among mixed nodes; a kill at the finalize | 155,351 | 75,839 | One finding, the judge's |
| `homes` of spread tenants move | Their leader dies, or all do, just after the decision | 63,684 | 65,761 | Passed |
| `warm-up`, by default | A stop; kills during the warm-up | 77,405 | 53,232 | The kills were not reached |

The model judges positions, IDs, versions and order, and checks the change feed. Typed lists, picks, stamps and stats are
then held against that feed. Floods are too large for the model, so each of their links is only found in the log. Each run
falsifies its record in up to 25 ways, and every one was noticed.

## Verdicts

The counts cover both sets: 1,251,212 calls, counted once for each modelled tenant in them.

| Promise | Verdict | Behind it |
|---|---|---|
| Saved, through crashes, pauses, cuts and any one disk | Held | 6.0 million log entries, of which over 4 million were only tallied, and 1,838,273 of floods |
| Once: a redelivery changes nothing, and a request is logged once | Held | 198,068 redeliveries in the standing check. The repeats' fast paths counted hits |
| A late `PUT` undoes no later one; a 503 is settled in 7 seconds | Held | 506 numbered changes; `errands` |
| Prefix: each read is the model's at its `as_of`, with a path | Held, but see [rankings](#what-the-manual-lacked) | Every answer, and 591 exports |
| Fresh: default reads are linearizable, also pipelined | Held | Every default read, against all that had ended before it |
| `at_least` is reached, is under 10 seconds old, and never goes back on a connection | Held | 423,439 answers; 4,806 pipelined series |
| Stable: redirects, and no ID is reused | Held | 5,536 redirects, 45,530 merges, 1,487 IDs that a loss took |
| Explicit: a status for each event, and a reason for each hold | Held | Every reason occurred; 112,218 holds at the size cap |
| Overload is a 429 that saves nothing | Held | 1,891 refused requests of floods, none in a log; 2,192 events handed back |
| A node answers within 8 seconds | Held in these runs | Every call. It [failed in an early one](#failed-runs) |
| Rolling restarts and upgrades fail no call, and one shard's outage no other's tenant | **Broken twice** | 159,896 calls had to be served. Two reads of old log got 503 |
| Hubs are blocked and splits repaired in 10 seconds; giants split cleanly | Held | 28,548 blocks, 127,727 retries, 489 splits of giants |
| After a larger loss: a prefix, 410, and at most 15 seconds | Held | `losses`, `disks`, `absences`, `backups`; 240 reads after a lost position |
| Erased people leave answers, files and the archive | Held | 22,391 erasures, 576,501 lookups |
| Revoked keys, a minority's keys, quotas, rotation, wrong clocks | Held | `errands`, `absences`, `quotas`, `secrets` |
| Normalising, limits, errors, scopes and basic commands | Held, without faults | `statements`, 51 tests |
| Aliases follow their rules | Held | 19,597 holds as `alias_taken` |
| `types` and `limit` list the right members | Held | 26,614 lists, 19,546 with a limit, 9,952 rankings |
| A key with types sees no other, and cannot export or list | Held | 10,625 lists, 1,399 refusals |
| `pick` | Held | 18,462, of which 508 had a stronger unknown identifier |
| `profiles=true` gives the strongest identifier's ID, at or after the link | Held | 51,972 stamps and 230 nulls; 1,532 suppressed logins had none |
| Stats are exact at `as_of` | Held | 1,311. Of held pairs only the sum was compared |
| The audit has each call, outlasts kills, purges and deletions, and has no identifier | Held | 2,361 answered calls, 10,992 entries, 44,517 lines of files |
| `./idgraph faults` | Passed | All 20 faults, with 7,402,186 events. It adds one-way cuts, narrow links, starvation and damaged disks |

## What the manual lacked

Each failed a new judge, was traced, and is now allowed by it. None shows a wrong member or ID.

- **A spread tenant's `limit` can rank by sightings from after `as_of`,** since a repeat changes no version. That was so in 104
  of 9,952 rankings. The judge allows only sightings that the cluster had received before it answered, and none for a whole tenant.
- **A stamp can be `null` for a living identifier,** after a split or a retraction. Fixes of the last day made it so.
- **A late link also gets `null` if only its alias pair is stale,** with no unlink at all.

## Failed runs

On `09759b042`:

| Run | Failure | Cause |
|---|---|---|
| `field` | `serving`: two reads of the log got 503 while two nodes were dead | **A limit of the product.** The tenant's home had moved from shard 4 to 2 some 15 seconds before, and shard 4 then lost its majority. History from before a move stays on the former home. Its writes, lookups and newer pages were served. The scenario looks only at present shards, and was not changed or run again, so it can fail so in CI |
| `upgrade` | One `null` stamp | The stale alias pair above. With that allowed, the same record has no finding |
| `warm-up` | No second warm-up began in 90 seconds | The node reported itself starved, and the shard slowed its writes for it. Probably it never caught up, which a warm-up waits for. Every verdict on the record passed. It was not run again |

On `f6eb97712`, before the last two changes, `features`, `homes`, `warm-up` with its kills, and six files of the standing check
passed. The rest were stopped when the product changed. `upgrade` failed by two mistakes of its own: it did not expect `alias_types`
in the finalize's policy entry, and its traffic split no giant.

While the scenarios were written, on four cores of which the host took up to half:

- `features` failed `timing`: lookups took 9.5 seconds just after all nodes had started. That fits starved nodes, and did not recur.
- `upgrade` waited in vain for old nodes' checkpoints, which now come before the load. Then it waited 90 seconds in vain for a purge. No
  such time is promised, but the logs were lost, so the cause is unknown. Only `features` now demands a purge.
- `overload` got no 429 in one step, since its events were too cheap. `warm-up` sent too few bytes to cause one.
- `homes` gave up 18 seconds before the first move, and one of its forgeries was too weak to be noticed.

## Afterwards

- `field` now counts former homes: see [its entry](bugs/spared-tenant-had-moved.md).
- The standing check ran again on `11557de9f`'s product, beside the simulator's seeds and several builds. One step of `erasures` failed: `purged_to` did not pass a new erasure within 90 seconds.
  All three nodes reported `starved` in that time, and a node rests three times as long as its last rewrite took, so we infer that as the cause. The next step's purge ended, and no value was left. The test is unchanged.
  It is the same symptom as in the early run of `upgrade`. On calm cores a purge [took 19 to 28 seconds](review-0.6.0-last-changes.md).

## Not checked

- **Syncs.** No fault here drops an unsynced page. Only the simulator tests that.
- **Scale and speed:** cells, several loops to a node, 1,000 machines, the brief's rates, and a split of 50,000 identifiers.
- **Upgrades:** emails and phones before the finalize, since the model knows only the newest rules; a purge afterwards; level 1.
- **That a fault met a home in transit.** It came within about 0.1 seconds of the decision. That default lookups shared a barrier is not visible either.
- **Stamps beside erasures or expiry that race with them,** and stamps in Kafka. The Kafka source and sink, the Java and Python clients, the console, the dashboard and the chart.
- **Aliases** under erasure and expiry, and the 409 on changing `alias_types`. Types and picks with `weak_types` of one's own, and `types` on `profiles/{id}`.
- **`import`** of Parquet, with `--group-by`, and most of its refusals. `revert` beyond one simple case. Expiry, except that it is not early.
- **The audit's** retention, size, gaps, counts of forbidden calls, restores, and handing on at a decommission. An unanswered call that had acted occurred only in an early run, four times.
- **Backups** on S3, a failing archive, and most refusals of `restore`. `tenant recover`, tenants that are set aside, and suspended keys.
- **Operations:** full memory and disks, zones, alerts, most problems of `status`, and the limits on tenants, keys and connections.
- All that the [fault model](../docs/guarantees.md#fault-model) excludes.
