# Many tenants in one call, command and receipt

## Problem

Release 0.2.0 was tuned on batches of 500 events for one tenant. A collector's 50 ms hold about 2,250 events of 650 tenants,
so a one-shard tenant gets fewer than two at a time. Each such batch paid for an HTTP request, a call with two timers, a
queue, a command header and a receipt on three replicas. On 18 two-core machines that was 87 to 90 µs an event at 135,000
events a second, and the cluster could take little more.

All figures below are from those machines unless marked *local*. They drift by a tenth within minutes, so variants were
switched in running nodes, in turn. *Local* is six nodes on one machine that was busy with other work.

## Options

| Option | Why or why not |
|---|---|
| Only the HTTP call, with a call for each tenant behind it | Timed by sending every part the way that declined ones go. 620 messages for 1,000 events |
| A mixed batch with a receipt in each tenant | Not built. The receipt's maps are several cache misses for each tenant and replica |
| A mixed batch with no receipt, since links may be repeated | Not built. A resent batch would be logged twice, and its results would be those of the second copy |
| A mixed batch with one receipt in the shard | **Chosen.** 84 to 95 messages for 1,000 events |

| At 200,000 events a second with lookups, three runs | µs an event | Ack p99, ms | Lookup p99, ms |
|---|---|---|---|
| A call for each tenant | 41.5 to 43.1 | 403 to 661 | 23 to 28 |
| Mixed batches | 35.5 to 38.7 | 302 to 382 | 13 to 32 |

So it gains 13% by itself, far less than the count of messages suggests: the beat had already put those calls into shared
frames and entries. Most of the gain over 0.2.0 is the one HTTP request.

## What keeps it small

- **It is only a fast path.** The leader takes a part if its tenant is whole, caught up, has room and has nothing waiting.
  Anything else is *declined*, and the gateway sends that part by itself. So queueing, refusing, redirecting and spreading
  are each still written once.
- **A batch is logged even if every part is declined.** "Declined" promises that the events are not saved, and a late copy
  of the call may reach a leader that would take them. Only the log can say which copy counts.
- **The tenant's sequencer still counts the part as under way.** Repairs, moves and exports need the tenant to themselves,
  and would otherwise be overtaken by events that passed no queue.
- **The gateway joins a tenant's own small writes** before that, which is what helps senders of one event a request, for
  spread tenants too. It was not timed by itself.
- **A tenant that the node does not know yet is parsed later**, from a copy of its events. Parsing the body twice was simpler,
  but the others would have waited for that tenant's shard, which may be down.

## What failed: prefetching across tenants

Running the rules cost 4 µs for each event and replica, against under 1 in full batches. The profile was a chain of cache
misses through each tenant's objects and tables, and two events have nothing to overlap them with. So the scheduler loaded
24 tenants' objects, index entries and profiles in tight loops before running them.

| | With | Without |
|---|---|---|
| *Local*, writes alone, both at once, one run | 36.3 | 38.0 |
| 18 machines, three runs | 35.5 to 38.7 | 35.9 to 36.9 |

On the machines the prefetch took 4.1% of the writes' CPU, and the rules' own look-ahead fell only from 7.5 to 4.3%. We
had guessed at a third off the rules. It is in `experiments/tenant-prefetch`.

## Smaller things

| Change | Share of the writes' CPU before | After |
|---|---|---|
| Calm tenants are looked at less often, and their bytes counted only when their tables grow | 2.7% | 1.0% |
| Whether a tenant is whole is kept in a field | 1.3% | 0.3% |

## An event, part by part

Writes alone at 270,000 events a second, with a beat of 16 ms and two shards for each node: 25 µs an event, shared out by
the profile of all 18 nodes. The floor, which has no rules, tenants or history, took 15 µs with its lookups on the same
machines; its writes are about half of that.

| Part | µs | The floor has it |
|---|---|---|
| Rules and history for one-shard tenants, three times | 5.9 | Two cache misses for each identifier |
| Running epochs and applying write sets, three times | 3.3 | The same |
| Sockets, TLS and waking | 4.8 | Yes |
| Calls, admission, drafts, Raft and queues | 5.4 | A bare count-down |
| Parsing and the HTTP answer | 2.5 | Yes, without normalising |
| Writing and syncing the log | 1.5 | Yes |
| Collector, compiler and the rest | 1.6 | Little |

No part is over a quarter. Code that runs after a sleep finds its caches cold, so a node's CPU rose only from 0.41 to 0.48
cores when the rate, with lookups, rose from 180,000 to 270,000: most of the cost is paid for each request and beat, and not
for each event.

## Not built

| Idea | Why not |
|---|---|
| Followers run their commands a second late, in longer runs for each tenant | By estimate 6%, and lookups are read from followers |
| Only the leader runs an epoch, and sends the write sets | By estimate 4%, and a new leader needs them |
| Relays between gateways and shards | The frames are a fifth of the cost, and a relay adds a hop to waits that are already at their limit |

Since 0.5.0 a declined part is queued at the leader, and spread tenants' parts share the call: see [One flat call for each shard](one-write-call.md).
