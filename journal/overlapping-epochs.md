# Overlapping a spread tenant's epochs

## Problem

The home's leader asked the slices, committed, ran the rules and delivered, one epoch at a time (`scaling.md` has the
stage times). On loopback that gave about 465,000 live events a second with the leader's thread 40% busy. By arithmetic,
76 slices on real machines would add 45 ms of messages to every epoch.

## Options

The first three were weighed by arithmetic and not built.

1. **Gateways ask the slices.** Each batch of 500 events would cost two messages to nearly every slice: some 130,000
   round trips a second.
2. **Several nodes each plan part of one epoch.** It divides the planning, but every stage still waits for the last.
3. **Commit batches as they arrive.** It shortens the epoch's own entry, but both share one stream to the follower, and
   it needs undecided batches in checkpoints.
4. **Draft against old slices, and let the leader bring the draft up to date before it commits.** No stored format
   changes. This was built first.
5. **The same, but every replica brings it up to date after the commit.** This is the product.

Both rest on two facts. An epoch writes a profile whole, and the rules check each index entry against the profile. So
whatever has changed since a slice answered is in the last few write sets, and an outdated index entry is harmless. The
draft need not even know which epoch each slice was at. A draft then depends on no state of the leader's, so another
node can make it.

## What we measured

**Option 4 was not enough on real machines.** With two cores, TLS and 24 slices it took 260,000 events a second, though
the leader's thread was 47% busy. Each entry, of about 2 MB, had to reach a follower before the next could be prepared,
and round trips took 10–20 ms under load. Loopback had shown none of this.

Option 5 lets one entry travel while another runs. With it, a young generation of 256 MiB and the next two changes, 58
slices took 462,000. That was one run of each, so we cannot say how much each change gave.

**Bytes cost more than we allowed.** We had reckoned 2.5 ns a byte. Those machines spent about 7 ns in the kernel alone.

| Change | Effect |
|---|---|
| A settled repeat is a handle and member numbers, not a ready mutation | About 8 bytes of the entry in place of 17 |
| Large messages are copied once, and plans share their entry's array | The leader had allocated 3.7 KB for each event of a backfill; young collections fell from 110 to 67 in 7 s |
| One follower passes large appends on to the other | A quarter fewer bytes from the leader, by arithmetic. It came after the run above, and was not timed alone |

On one busy machine, with 8 nodes and the driver on 8 cores, 16 slices and 10 million identifiers, one run each:

| | 0.1.0 | Now |
|---|---|---|
| Live, flat out, events/s | 468,000 | 615,000 |
| Live, offered 450,000/s: taken | 432,000, with 429s | 449,000 |
| Its ack p99 | 953 ms | 141 ms |
| Backfill, 128 connections | 171,000 | 224,000 |
| Backfill, 64 connections, young generation of 256 MiB | 234,000 | 279,000 |
| Live events per server CPU-second, flat out | 121,000 | 107,000 |

Other runs of nearly the same code gave up to 704,000 live and 300,000 for the backfill. Overlap buys speed with CPU:
the epochs are smaller, and batches make one more trip.

```sh
IDGRAPH_JAVA_OPTIONS=-XX:ActiveProcessorCount=2 ./idgraph up --dir c --nodes 8 -- --memory=3g
./idgraph bench --dir c --tenants 1 --people 2000000 --partitions 16 --traffic backfill --connections 128 --probes 100
./idgraph bench --dir c --tenants 1 --people 2000000 --round 1 --seconds 15 --connections 128 --probes 100
./idgraph bench --dir c --tenants 1 --people 2000000 --round 2 --seconds 20 --connections 256 --probes 100 --rate 450000
```

## A backfill is bound by the rules

Running the rules is about half of the leader's work in a backfill, and only one thread can do it.

| Tried | Result |
|---|---|
| Keep an epoch's profiles where they lie in the read set, not in packed tables | From about 1,850 to 1,600 ns an event; kept. We had expected 950 |
| Prefetch those profiles | The same share of the time; dropped |
| Epochs of 10,000 events, to fit the cache | 201,000 a second against 207,000; dropped |

## Widening

A move empties every stage. A tenant at full load was widened from 10 slices to 16, and its rate was sampled every 2 s.

| | Thousand events/s before | During | Slices gained |
|---|---|---|---|
| 0.1.0 | 496–558 | 278–394 | 6 in 12 s |
| Moves and writes take turns | 512–644 | 348–443 | 6 in 16 s |
| Writes get twice as long as the pause took (kept) | 596–820 | 512–625 | 4 in 18 s |

Moves could overlap with writes if the old owner kept a range until no draft could still ask for it. That puts the same
records on two slices for a while, which exports and walks would have to allow for. It was not built.

## Mistakes

- The first version named the state to commit against at the last moment. A leader that lost its office and regained it
  could so commit a draft that had missed another leader's epoch. Five of 400 simulator seeds failed, and naming the
  state in advance cured them.
- A repeat that goes through the rules writes its profile whole, which would unsettle the next epoch's repeats, and so
  on for as long as the profile is busy. A write set therefore says when only marks have changed.
- Once replicas catch drafts up themselves, write sets with the same effect are no longer enough: they must be the same
  bytes. A replica restored in mid-epoch had forgotten which profiles had only new marks, and so could write to a
  different set of slices. `EpochTest` now compares a restored replica's bytes with an unbroken one's.

## An early write set must stay out of the log

Deliveries overlap, so a write set can reach a slice before the one that it follows. It waited for a second, and was then proposed anyway, since every replica would refuse it.
But a replica discards the chunks that it has of another write set before it refuses. In one of 20,160 simulated runs (seed 4725495), write set 39 had about 65 chunks, and each round's
40 landed inside the next round's 39. The tenant took no write for the 15 simulated minutes that we watched, through changes of leader. Nothing was lost.

The leader now refuses it without proposing. Switched on in the stuck run, that freed the tenant in 2.6 s. A real write set has several chunks only above 2 MiB.
No test pins this order of events: only sweeps of the simulator cover it.
