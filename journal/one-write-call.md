# One flat call for each shard

## Problem

A collector's request has about 2,250 events of 650 tenants. The gateway made a builder, a batch, several futures and map entries
for each tenant, and the profile showed 0.7 µs an event of that on the loop, which is the thread that limits the rate. There were
also two protocols. Whole tenants shared a call for each shard, while each spread tenant had its own, and a busy tenant's part came
back declined and was sent again by the other call.

## What was built

- **The parser's thread writes the calls.** It packs all events in one row, finds each tenant in a table of numbers, and copies each
  event once into the bytes of its shard's call. The call's ID comes last, so the loop only appends it.
- **One call carries all of a shard's parts,** under one ID. The leader queues what the log has declined, and answers once.
- **The order of a connection's writes costs nothing until it matters.** A request's tenants are listed as unsettled only if the
  next request comes before they have ended.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| When may the leader queue a declined part? | After the batch is committed | At once. An earlier copy of the call may be ahead of it in the log, with that part saved. So the gateway marks spread and large parts, which must not wait for a commit, as queued in every copy |
| How is a slow part answered? | The leader answers for the others, and the gateway sends that part alone, under the same ID. The leader finds it under way | Several replies to one call. They would have to pass relays and outlive leaders, and a failed part needs the lone call anyway |
| Where are receipts kept? | The shard's for a batch, and the tenant's for a queued part, with one ID and one kind of ledger | Only in the shard. A long part can be half saved when its home moves. Tenants' commands also run at different moments on each replica, so a ledger that they shared would differ |
| Which requests get calls of their own? | Those with 32 tenants or more | All. A request with a few events would pay for a call and a receipt at each shard. The number was not tuned |

None of these alternatives was built. One series of IDs for all shards has a price: while one shard is down, the others keep up to 6.5
seconds of that gateway's receipts.

## Each change alone

All runs are on one busy 32-core virtual machine, whose speed drifts by a tenth between runs. Figures are µs of server CPU an event.

Three nodes of two cores took field traffic at 100,000 events a second with lookups, for one profiled run each.

| | Before | The flat call | and linger |
|---|---|---|---|
| Parsing and sorting | 1.31 | 0.96 | 0.97 |
| Answers and the rest of HTTP | 0.47 | 0.40 | 0.43 |
| The gateway's work on the loop | 0.70 | 0.06 | 0.02 |
| Admission at the leader | 0.22 | 0.27 | 0.22 |
| Messages for 1,000 events | 62 | 48 | 36 |
| Syncs for 1,000 events | 4.8 | 4.8 | 4.6 |
| Ack p50 and p99, ms | 90, 140 | 87, 154 | 105, 185 |
| The whole node | 26.2 | 26.0 | 27.6 |

So these stages fell from 2.7 to 1.7, which the totals do not show: stages that had not changed rose by as much. Alone on one thread,
with a node's compiler options, parsing and sorting take 0.43 at best and 0.60 in the median, and allocate 208 bytes an event. With the
JVM's own limits on inlining they take 0.35 and 0.46.

Then six nodes of one core took writes alone at 200,000 a second, which is 80 calls a second for each shard. Variants took turns in the
running nodes, for 6 seconds each. The first window of each series is left out of the conclusions, since the compiler was still at work.

| Series | Variant | Loop | Disk threads | Messages | Syncs | Ack p50 | Ack p99 |
|---|---|---|---|---|---|---|---|
| 1 | Linger by the rate, while compiling | 10.2 | 1.13 | 18.2 | 2.75 | 146 | 511 |
| 1 | No linger | 9.9 | 1.17 | 20.3 | 3.28 | 131 | 199 |
| 1 | Always until the tick | 9.6 | 1.01 | 17.8 | 2.50 | 131 | 221 |
| 1 | and large messages not held | 8.9 | 0.86 | 17.9 | 2.36 | 119 | 188 |
| 2 | Not held, while compiling | 10.0 | 1.20 | 17.4 | 2.47 | 146 | 555 |
| 2 | Held | 9.1 | 1.02 | 18.6 | 2.84 | 128 | 213 |
| 2 | Not held | 9.4 | 1.08 | 18.5 | 2.71 | 117 | 200 |
| 2 | Held | 9.8 | 1.11 | 18.8 | 2.87 | 131 | 197 |

- **Linger** until the tick saves a quarter of the syncs and an eighth of the messages, or about 0.4 µs. That is a third of what it
  gave in an earlier trial: epochs and write sets make entries on most beats anyway. It follows the rate of calls, so that a few senders who
  wait for their answers are not paced by it.
- **Not holding messages of 512 bytes or more** until the end of a beat takes about 10 ms off the median wait, for no CPU that showed.

## What went wrong

- A call with one queued part fails as that part does. The first version passed such a call's `HOME_MOVED` on to the client. Seed 16
  found it, once the simulator's clients made collectors' calls.
- The leader first waited a second for slow parts. The write window takes parts that need over 400 ms for a sign of overload, so one
  stuck spread tenant would have made all its shard's parts look late. It now waits 300 ms. That was found by reading, and no storm was
  run for it. The price is that an overloaded cluster makes a call for each late part, as it did for every spread tenant before.

## What is left

On six nodes of two cores, overloaded at 400,000 a second, the leader's admission took 0.34 µs for each saved event, and 0.2 of that was for the
24 queued parts. Parsing took 1.2, of which the screens for filler values were a tenth. A request waits mostly for its spread tenants' epochs.

## Tests

`WriteCallTest` and `CollectorRequestTest` are new. A third of the simulator's writes are now collectors' calls, and it catches the planted bugs
`part-sent-again-under-new-id` and `shared-part-queued-as-well`. The promise check with hundreds of tenants demands that each node made such calls.

That check ran twice. It passed in full before the last two changes, to the beat and to the leader's wait. After them it kept every promise but timing: one write
took 8,001 ms, and one lookup with a short timeout 1,141. Both began within half a second of their node's start, with the machine's load at about 60 on 32 cores.
[Two causes](bugs/first-digest-holds-http.md) were found later.

| Changed test | How |
|---|---|
| `MixedWritesTest` | No longer demands that no `WRITE_EVENTS` is sent, since that is now the only method. It still allows one call for each shard at most |
| `RetriedRequestTest`, `LateCallsTest`, `CallFuzzTest` | Name the one method |
| `MalformedRequestTest` | Sends each bad batch both as a shared part and as a queued one |
