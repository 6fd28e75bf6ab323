# Checking answers from outside

## The problem

Clients race through every node, some requests never get an answer, and hold reasons and IDs depend on order. A test
needs to know what each answer should have been.

## Replay the log; do not search for an order

A general linearizability checker searches for an order that explains a history. idgraph publishes its order: every result
has a position and every read an `as_of`. So the checker replays the log through a model, and only has to show that the
log itself is honest: it holds what was acknowledged, nothing unsent, and agrees with real time. No search was built.

The model shares no code with the system and was written from the stated rules alone. It parses and replays about 215,000
events a second on one core (135,000 before it stopped copying each identifier's type to rank it). `idgraph check` took 83
seconds, build included, for two tenants of a million events and two tiny ones of 100,000, on a busy 32-core machine. The
model and the system agreed on their first real run, so the checker's worth rests on planted faults.

| Planted in real nodes, all three at once | Fault run | Result |
|---|---|---|
| A cut-off replica keeps answering | `cut-off`, `pause` | caught: 3,650 and 13 stale reads |
| An empty disk rejoins on a bare majority | `empty-disk-meets-laggard` | caught: over 22,000 violations of Saved |
| A leader answers reads without a majority | `cut-off`, `pause` | not seen in the violations printed |

The third needs a read to land in the moment between one leader's fall and its noticing. That is work for the simulator.

## A generator with no memory

Three billion identifiers do not fit in a load driver. Each person is computed from the seed and their number, and each
batch from its number, at 2.2 to 2.7 million events a second on one core. Two things came free. The benchmark keeps no
requests, since it can make them again. And each identifier is a reversible code of its person, so any driver can tell a
stranger in a profile without knowing what other drivers sent. The price is that backfill batches only average the size
asked for (493 for 500).

The benchmark does not read the log while it measures, because that would be server work. It pieces the log together from
acknowledged positions, and asks only for gaps.

## What was wrong at first

- Four threads sent the timed lookups at a fixed rate. Once a lookup took 13 ms they fell behind, and the benchmark
  reported a median of two seconds that was the driver's own queue. There is now a thread for every ten lookups a second.
- It reported 55% of people as split, by counting one-time cookies that no event tied to anyone. Only lasting
  identifiers count now.
- A file of a million events ends before the JIT compiler does: 30,000 events per CPU-second on the first pass, and 43,000
  to 59,000 on the next four, on a busy machine. Hence `--rehearsals`.

## What the fault runner found

With only the link between two nodes cut, both kept their majorities through the third, so nothing was re-elected. A spread
tenant whose home was led by one and a slice by the other took no write for 90 seconds, until the run gave up. No answer
was wrong. A node now pings a silent leader both directly and through another replica, and calls through that replica for
as long as only that way works (`Detours`, `BrokenLinkTest`).
