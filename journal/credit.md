# Credit from shard to source

## The problem

Offered more than it could take, 0.5.1 saved less, and one tenant's flood cost its neighbours two thirds of their events.
[Three rounds](write-window.md) of [tuning](collapse.md) the write window had not helped. A study then flooded three nodes
of two cores, whose peak was about 560,000 events a second, from an open-loop driver in C.

| Cause | Evidence |
|---|---|
| Single lookups pass no admission, and go first | At twice the peak they took 2.8 of 6 cores |
| Losing events makes the others dearer | Nine events in ten are cheap repeats. Refusals at random save a sample of each visit, so new cookies rose from 10 to 41% |
| The window did not bound the work in flight | Each loop had its own, writes left it after 500 ms, and waiting bodies lay in the heap: up to 145 MB a node, and 88 MB/s promoted |
| Lookups waited for writes | Up to 9% found their slice behind |
| A hiccup brings recompiling | About 7 core-seconds after a stop of 2 s |

Refusing was not a cause: all 429s cost at most 0.2 cores. This entry is about the third row, and about neighbours.
The first two need senders that wait and join their lookups, which took the saved rate from 173,000 to 452,000.

The study's prototype, one run a figure:

| Change | Without | With |
|---|---|---|
| A door before the body, plain senders: thousands saved | 199; 259; on six nodes 297, 324 | 278; 286, 263; 272, 331 |
| The same with cooperating senders | 408, 452 | 401, 389 |
| Its promotion, MB/s | 54, 47 | 8, 8 |
| A share for each tenant: neighbours' events saved | 27, 31, 45% | 98, 92% |
| Fixed shares for tenants and shards, in a general flood | 327 | 282 |
| A cap on the lookup thread | 278 | 330, but half of the lookups |

## The design

[Design](../docs/design.md#backpressure) has the mechanism. These were its choices.

| Question | Choice | Why not the other |
|---|---|---|
| How does a dead shard not hold the door, if credit never returns by age? | A write is set aside once a much later one has been saved. A shut door admits one request every half second, to find out | Age cannot tell one dead shard from a slow cluster. That was the old window's fault |
| What does a shard grant? | The time at which credit returns | A number of bytes from the leader is its queue over its rate, which a gateway can measure itself, and also when the leader is dead. Only the followers' lag is the leader's alone |
| Does a part without credit wait at the gateway? | No | Its request's other tenants would wait with it. On its own path a tenant waits at the door |
| How large is the credit? | The saved rate times the quickest write plus 250 ms | A fixed size is a rate over the round trip |
| Whose part is handed back? | That of a tenant which holds more than it leaves free | It needs no weights or history, and a quiet tenant always finds room |
| What of a slow upload? | It gives its credit back after 250 ms, and returns to the head of its line | Slow lines would keep the cluster idle |

`WriteWindow`, `WriteShedder`, `WriteTicket`, `PaceShares`, `NODE_IS_BEHIND` and the flood rules of the readers' queue are gone.

## Before and after

Six nodes of two cores had a machine to themselves, and the two builds took turns, three runs each. They differed only in the
flow control and the 4 MiB that a tenant may have proposed. Each figure is of 6 seconds, on nodes under two minutes old. The
rates are multiples of 700,000 events a second, which was 0.5.1's peak on another machine. Cooperating senders block, join their
lookups, and resend a flooding tenant's events on its own path. No checked answer was wrong.

| Trial | Senders | Before | After | Aim |
|---|---|---|---|---|
| Twice the rate: thousands saved | Plain | 326, 572, 492 | 548, 496, 612 | 595 |
| | Cooperating | 735, 756, 803 | 728, 897, 875 | 700 |
| Its lookup p99, ms | Plain | 3,097, 1,689, 1,549 | 1,302, 355, 89 | 100 |
| | Cooperating | 422, 274, 211 | 597, 126, 163 | 25 |
| One tenant floods the shared requests: neighbours' events saved, % | Plain | 13, 46, 53 | 103, 73, 93 | 90 |
| | Cooperating | 111, 94, 100 | 98, 92, 98 | 100 |
| Their ack p99, s | Plain | 6.8, 6.2, 7.4 | 4.0, 1.8, 2.0 | 1 |
| | Cooperating | 6.8, 7.4, 8.0 | 0.6, 1.0, 0.8 | 0.5 |
| Its lookup p99, ms | Plain | 4, 8, 14 | 274, 63, 89 | |
| Full collections on all nodes, in a run | | 0, 4, 2 | 3, 1, 1 | 0 |

The neighbours' gain is clear. That of a general flood lies within the noise, and most aims are missed. **Lookups got slower beside
a plain flooding tenant,** probably because 2.2 million events a second are now parsed to be handed back, where most were refused
unread along with their neighbours'. Full collections remain, and what is promoted has not been measured. Slow and killed nodes,
pauses and recovery were not compared.

## What went wrong on the way

- **Twice the quickest write** was to leave room for spread tenants. At the least credit a queue looks like distance, so the
  model's floods then waited 1.1 s in the cluster, and not under 0.7.
- **Lateness was judged beside the quickest shard.** On three cold nodes of one core, floods then had 110,000 to 430,000 events a
  second parsed and handed back, while the door stood open. Warm ones had up to 13,000, or 195,000 with a larger credit. With the plain mean, one slow shard raised the mean and hid itself. It is
  now the geometric mean, and a refused part keeps its credit for a quarter of that. The model shows the gain, but real
  nodes have not: six later floods handed back 1,000 to 145,000.
- **A late shard was well as soon as its calls had ended.** In the model it then took a burst of retries, which filled the door, and
  the probe was a retry too. Nothing was admitted for 2 s. Lateness now lasts a second.
- **A flooding tenant could hold as much as its neighbours,** who then got 153,000 of their 184,000 events a second saved. One that sends
  the majority now gets only what they leave. Local runs were too noisy to show what that gains alone.
- **That rule counted a dead shard's bytes as taken,** and so throttled a large healthy tenant. A seeded test caught it.
- **A shard in debt got credit by its rate,** which each burst raised. It now gets the least.
- **A tenant over its share lost its unlinks too.** Small retractions are now never handed back.

## Refusing the same senders

DAGOR refuses the same users for a while, so that the others' sessions stay whole. A collector's request has events of
hundreds of visits, and its head names none, so the door cannot do that without parsing. It can refuse the same stretches of time.
Two ways are in `experiments/refusing-in-runs`. They took turns on three nodes of one core, which were offered 380,000 events a second
by plain senders and were still getting faster, on a busy machine.

| | Thousands saved | New cookies, % |
|---|---|---|
| In order, each refused at half its time | 131, 178 | 20, 13 |
| The whole line refused with its oldest | 173, 194; earlier 168 | 15, 15; 15 |
| All nodes refuse in alternate seconds | 147, 175 | 15, 13 |

The warm runs do not differ beyond the noise, since retries mix the stretches again. So neither gains throughput.

The first way was taken all the same, for recovery. A line that loses only its late requests is still 3.5 s long when the
flood ends, and `OverloadTest`'s flood from many collectors then had writes of 16 s, 20 s later. The door now refuses an account's
whole line once its first request has waited over 3 s in vain, and that test passes unchanged. The floods above were timed without this.

## What stays

[The next step](floods-and-sick-leaders.md) changed several of these.

- **Writes still have three ways into the log,** and two stores of idempotency records. Joining them changes entries and checkpoints.
- **`Pacer` still decides** whom a shard waits for, and at what rate. Only its enforcement moved to the grants. `BatchLine` and the
  parser's 2 seconds stay as last defences.
- **Until the finalize a shard cannot state its debt.** It then refuses large parts itself, and so no longer knows a busy tenant of
  small parts from a quiet one.
- **Lookups have no share of their own.** Their threads are half of the loops, and that is their only bound.
- **Handing back costs about 1.3 µs an event,** since it is parsed first. With a plain sender's retries that was 28% of three cores. Skipping the
  tenant's events in `TenantSorter` might halve the parser's part.
- **A flood leaves up to 3.5 s of requests at the door.** The old short line was empty sooner.

## Tests

`FlowControlTest` runs the real `Door` and `ShardCredit` against a queueing model, and passed on 21 seeds. Each of the 22 bugs in
`cluster/src/test/planted-bugs` fails one of its tests. `WriteAdmissionTest` has the door over HTTP, `PacedShardTest` the grants on
whole nodes at both levels, and `OverloadTest` floods of whole nodes.
