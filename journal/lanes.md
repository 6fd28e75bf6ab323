# Lanes for one wide tenant

## Problem

A spread tenant's home stopped near 430,000 events a second in 0.2.0, and a flash sale should get 1.5 million. Every batch
reached the home's leader, went to a helper, came back as a draft, went to a follower, and left again as write sets.

## Roofline

For each live event, of which 11.5% go through the rules. The bytes are counted, and the times come from profiles on four-core
virtual machines.

| At the home's leader | Without lanes | With | At 1.5 million a second |
|---|---|---|---|
| Bytes sent | 200 | 105 | 160 MB/s |
| The log entry | About 72 | 45: marks 15, read sets 17, events 5, filters 6, stubs 2 | 68 MB/s to one follower |
| Running an epoch | 0.64 µs, on loopback | 0.56 to 0.77 µs | 0.85 to 1.15 cores |
| The whole thread | 1.9 µs | 0.8 to 1.05 µs | 1.2 to 1.6 cores |

Those machines moved 33 to 85 MB/s between any two, however many streams shared the way, and 160 MB/s in all from one. A Raft
group has one append in flight, so it uses about half of that. **There the network allows about 700,000 events a second, and the
home's thread about a million.** We measured the network only after the third bad run, and should have begun with it.

The design's sketch had the home carry "8 bytes a repeat and the other tenth". It is the other tenth that costs: it is over half of the
bytes, and most of the time.

## Options

Those not marked as built were weighed by reasoning alone.

| Question | Option | Why not |
|---|---|---|
| Where repeats' marks go | From lane to slice, past the home | A merge may replace the record, or the epoch be void. Both are planted bugs now |
| | The lanes hold them, and every later draft asks every lane | One more round for all, to save a third of the entry |
| | **Through the home, as ready mutations** (built) | |
| | The same as handle, members and a small difference in time | 14% fewer bytes, for about 4% more of the home's thread. Worth trying where the network is the limit |
| A repeat whose profile has changed since its draft | Void the epoch | Nearly every offer has one: 25 of 5,300 events at 600,000 a second |
| | Rebuild the event from the old record | The log needs its ID and spelling |
| | Tolerate growth and merges, and redraft after cuts | One live event in 1,000 is an unlink, and the rules would leak into the protocol |
| | **The leader recalls a superset, and replicas check** (built) | It adds a round trip, 20 to 30 ms under load |
| Who starts a draft | The lane | The home would not know how many write sets to keep, and would need a second way to push back |
| | **The home pulls** (built) | Every round waits for its slowest lane |
| Who is a lane | Every gateway | Messages grow as lanes times slices |
| | **Up to 8 slices** (built) | With 4 or 16 the rate was within the noise |
| An epoch | One for each lane's draft | Eight times the deliveries |
| | **One for all** (built) | |
| The log | The lane files its batches after the commit | A crash in between leaves a gap |
| | **It saves them first, and its write set names their positions** (built) | |

A stub takes a repeat's place in the batch, so the rules, receipts, effective log and purges needed no second path.

## Following the bottleneck

One tenant of 100 to 125 million identifiers, on 18 and then 16 machines of four cores with two loops each, TLS between nodes, and six
drivers. Each figure is one run of 16 to 20 seconds. Other guests took up to 1.8 of a machine's four cores, and which machines
suffered changed by the minute.

| Step | Events/s | What we saw |
|---|---|---|
| The first lanes, on loopback | | Copying small profiles into lookup entries was 35% of an epoch's run. It needs only the write sets, so the delivering helper now does it. Deliveries then took longer than an epoch, and so overlap |
| On the machines | 170,000 to 220,000 | Every split paused the writes twice for automatic repair, so the stages never overlapped. The drivers also used only two gateways, both on the home |
| Search for repairs beside the writes | 240,000 to 290,000 | A real retry still paused them about once a second. The leader took slow deliveries back after 400 ms, which slowed it more. The home shared its machines with five slices |
| No pause for retries, no taking back, and the home placed alone by hand | 350,000 to 430,000 | No loop over half busy. Both of the home's followers were starved |
| Deeper stages: 6 to 10 drafts, 4 to 6 proposed, smaller offers | 370,000 to 570,000 | The waits grew as much. An entry of 2.3 MB took 174 ms to commit. Lanes off in the same run: 290,000 |
| Better followers, rounds of 40 ms | 589,000 | Ack p50 340 ms, p99 610 to 680. Commits took 40 ms, offers 114 |
| The same, offered 400,000 | 397,000 | Ack p50 125 ms, p99 200. Five later runs at that rate had p99s of 1 to 4 s, one of them with a key taking 10%. Lanes off among them: 194,000 |

Past its limit the rate falls, to 465,000 when offered 1.5 million. On the slices' machines, checkpoints were 45% of the CPU.

## Without the network

To see what a fast network would give, 18 nodes and the driver ran on one quiet 32-core machine without TLS, with 5 to 9 million identifiers
on 15 slices and the home alone on three nodes. Three alternating runs of 10 seconds each:

| Thousand events a second | Without lanes | With |
|---|---|---|
| 128 connections | 486, 530, 568; ack p99 300 to 410 ms | 511, 644, 640; ack p99 270 to 370 ms |
| 224 connections | 499, 558, 579 | 478, 627, 687 |
| Offered a million | | 646, 622, 719 |
| Offered 1.5 million, with one key taking 10% | | 726, 702, 816 |

So lanes double the rate where bytes are dear, and add a tenth to a fifth where they are not. We had expected a million here. These runs were
not profiled, so that the home's thread stopped them is a guess. So small a tenant also has more repeats recalled than a large one.

## When to open them

On 60 two-core machines with 59 slices, at 225,000 events and 30,000 lookups a second, one run each:

| | Ack p50 / p99, ms | CPU, µs an event |
|---|---|---|
| Without lanes | 367 / 530 | 47 |
| With, in rounds of 25 ms | 94 / 147 | 63 |

So they cost CPU, and open only from 200,000 repeats a second. At first they also opened from a quarter of that if the home's queue was
long. On a starved home that made things far worse, 5,000 events a second against 47,000, and it was taken out. By reading, lanes gave
up after 3 s, their writes came to the home a second time, and each second copy voided the epochs under way. Second copies are now kept
out, but that case was not measured again.

## Mistakes

- We expected the bytes of repeats to be the whole problem, and had not looked at what else pauses a spread tenant.
- A lane that had just ceased to be a slice made its epoch undeliverable. Five of 900 simulator seeds found it.

## What is left

1.5 million a second needs less of the home's one thread. Most of what goes through the rules only adds a new cookie to one profile,
which its slice could do, if ages, versions and the feeds were given out ahead. Before that: appends that do not wait for the one before,
delivery from a follower, and asking a slice's second replica when the first is slow.
