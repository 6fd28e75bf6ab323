# Review of 0.6.0's write path and spread tenants

A reader who wrote none of it tried to break the changes from `7a7fba3a` to `9674843e`: drafts that ask any replica, epochs
that run ahead, write sets that ride the tick, `Departures`, hopeless writes, `HeldAcks`, `ReadLines`, `HomeSearches`, frames sent
ahead, and `RaftOrder`. No loss, wrong answer or false halt was found. One fault test failed on time. The verdicts are model-labelled.

All runs had real nodes on four cores of an overloaded machine, so they say nothing about speed. Each ran once.

## The ledger

Writers sent links that occur only once, to both paths, with timeouts from 250 ms. A new tenant began whole, was spread over 2 shards
and then over 4, all under writes. After each acknowledged request one of its links was read through a random node, by default or with
`at_least`. At the end an export had to have every acknowledged link, and none that got 429 or `overloaded`.

| Cluster | Faults | Acknowledged, all there | Refused, none there | Beside it |
|---|---|---|---|---|
| 4 nodes, level 3 | Kills, pauses, a stuttering node, a wiped disk | 246,209 | 3,347 | `check` passed. By a mistake only `POST /v1/events` was used |
| 4 nodes of 0.5.1, upgraded one by one and finalized | A stuttering node; a new, an old and a finalized node wiped | 961,626 | 683 | Field `bench` was correct |
| 2 new and 2 old nodes | A pause, a kill, a wiped disk | 263,947 | 240 | 0.5.1's `check` passed, and `bench` was correct |
| 4 nodes, level 3, overloaded by 40 writers | Pauses, stutters | 1,303,781 | 47,089 | |
| 5 nodes, one shard filled until a whole tenant of `check` moved its home | Pauses, stutters | 17,373 | 184 | `check` passed |
| 5 nodes, level 3, busy enough for ticks | Pauses, stutters | 86,600 | 586 | `check` passed, and `bench` was correct |

No read missed its write, and `compare` found all replicas equal after each run. An event's `overloaded` does not say which rule
refused it, so the ledger does not show that the rule for hopeless writes was among them.

## `RaftOrder`

Under writes, no node halted after any of these:

- One disk was rolled back.
- The whole cluster was restored from copies of two ages.
- A loss was accepted from a lagging copy while the shard's leader was paused, and that leader then woke with its old history.

MicroRaft 0.9 sets a follower's commit index to the lesser of the leader's and the append's end. A late append could so lower
it, but that version first turns away any append that begins below the commit index. Check that again when the library is upgraded.

## What failed

**`faults spread-tenants --round-trip 10 --seed 6` ran out of time.** Before any fault, the tiny tenant on four shards did not get
300 events acknowledged within the limit. The test ran at low priority, beside five other nodes under load. The kept disks show
no stall: that tenant logged 12 to 162 events in every 5 seconds. To see whether it was a regression, the same test then ran on
`7a7fba3a` and `9674843e` at once, on the same cores. Both passed, with 1,695 and 3,948 events for that tenant. So lack of CPU is the
likely cause, but that is not proved. The four faults that were to follow it did not run.

**`check` reports false violations before the finalize.** Its model has only the newest rules, and at level 2 the cluster runs the older
ones. The earlier release's `check` passed on a mixed cluster. `docs/contributing.md` now says so.

**A workaround in the known issues could not be followed everywhere.** `POST T/events` answers 400 to a `timeout`, so its links are
hopeless only at 7 seconds. The row now says so.

An older model of the rules, used in two more runs, disagreed from before any move, and so proved nothing about profiles. Its checks of order,
freshness and acknowledged events found nothing, also while one spread and two whole tenants moved their homes. So no spread tenant's
home moved under a valid model of the profiles.

## Read for siblings of the lost first range

A follower may answer a planner only if every change to its slice has an epoch. These all do: the lookup table is filled only after a move
that wrote to the slice; a home's move ends with an empty epoch; a stand-in's slices are loaded by write sets; and a leap adds an epoch
for every slice. A whole tenant's replay runs in place, like its events, and its planner asks its own loop.

Not tried: deleting or recovering a tenant while its home moves, restores from an archive, and frames sent ahead over a long round trip.

## Changed tests

| Test | Verdict |
|---|---|
| `WriteCallTest` | As strict. It counts the same entries by whichever way they come, within the same bounds |
| `EpochMessagesTest`, the near replica | Weaker than its first form, which no release had, and rightly so: a spare now turns questions down. Each question must still go to the near replica first |
| `HomeRouterTest`, `ProposerTest`, `PlantedReadBugsTest`, replication's `TestCluster`, `PublicationWatch` | Additions only, or a new argument |
| `HistoryTest` | As strict. The same exception now comes unwrapped |
| `part-sent-again-under-new-id.bug` | The same edit. It was not hunted again |
