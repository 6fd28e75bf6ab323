# Why ten minutes at 800,000 events a second filled the nodes

**Question.** Six nodes of two cores and 8 GiB were offered 800,000 events a second of field traffic for ten minutes, after one of warm-up
(a0420e38, `--spread 0 --pipeline`). They saved 693,000 a second, gave up 13%, logged `memory_full` and had 47 full collections.
The largest resident peak was only 5.9 GB. Is that a leak, garbage counted as live, or too much data?

**It is the data's shape.** The load keeps giving new cookies to the same 400,000 people. Their profiles pass 64 members together, after about 450 million events.
Such a profile lives on the Java heap, where tenants may take about 900 MB of an 8 GiB node. The refusals were right, and the product was not changed.
The manual was wrong to name only profiles of over 1,024 members, and its alert on memory cannot see this coming.

## The arithmetic

A visit has ten events and a new cookie. Six in ten are a known person's, and 85% sign in. So an event adds 0.134 identifiers, of which 0.051 join one of the known people, who begin with five.

| After the 464 million events that were saved | | Limit |
|---|---|---|
| Identifiers | 64 million | The manual sizes these nodes for 89 million |
| A node's tables, if all were packed, at the measured 123 bytes | 3.9 GB | 6.9 GB |
| Members of a known person's profile | 64 on average, give or take 8 | 64 fit the packed form |
| Known people on a node | 200,000 | The heap holds about 110,000 unpacked profiles |

- A packed record of over 2 KiB is a byte array on the heap (`RecordTable.keepsOnHeap`). With these identifiers that is from about 57 members.
- A profile of over 64 members is an object (`PackedProfile.fits`). It then takes 7 to 8 KB, three times as much as just before.
- Tenants may take two thirds of the old generation, and at most half of the heap (`ShardSettings.heapForProfiles`). Here that is 899 MB.
- `MemorySurvey` adds up the records' own sizes. It never asks the JVM what is in use, so garbage cannot cause `memory_full`.

## Smaller runs

Each had three nodes of 8 GiB, so every node held everything, and 240 whole tenants. The build was 0.6.0's, with history's reused buffers.
The live heap is one node's class histogram, which forces a full collection. It includes up to 64 MB of the collector's filler. The cores were shared, so latencies mean nothing.

**Field traffic at 400,000 a second, for fewer people.** The last column is the time at which the failed run's people had as many events each.

| People | Million events | Records over 2 KiB | Profiles as objects | Live heap, MB | As after |
|---|---|---|---|---|---|
| 40,000 | 9 | 0 | 2 | 112 | 2 minutes |
| | 17 | 0 | 2 | 72 | 3.6 |
| | 26 | 22 | 7 | 152 | 5.4 |
| 20,000 | 17 | 1,465 | 434 | 132 | 7.2 |
| | 22 | 5,332 | 7,530 | 203 | 9.1 |
| | 27 | 1,772 | 17,523 | 283 | 11.1 |

**One failed node's 200,000 people.** A script sent only the links that matter, each a new cookie for a random person.

| Heap | Members a person | Records over 2 KiB | Profiles as objects | Live heap, MB | `idgraph_graph_bytes`, of the limit | |
|---|---|---|---|---|---|---|
| Default | 30 | 0 | 0 | 52 | 7% | |
| | 44 | 3,952 | 609 | 83 | 10% | |
| | 57 | 46,980 | 35,941 | 477 | 16% | |
| | **63** | 56,153 | 90,310 | 862 | **22%** | **`memory_full` on all three,** at 3.1 GB resident |
| `-Xmx4g` | 73 | 19,042 | 173,669 | 1,526 | 31% | No `memory_full`. The script ended here |

A mean of 63 members is 455 million events of the failed run, which saved 464 million.
Each node's first unforced full collection came within seconds of `memory_full`, took 0.8 to 0.9 s and left about 850 MiB. It did not end the refusals.

## A fair ten minutes

Give the driver `--people 1000000`. Profiles then end with 32 members on average, and next to none reaches the heap.
The 528 million events leave 76 million identifiers, or about 5 GB a node. That is three quarters of what 8 GiB nodes may hold, where the planner has little room for
uneven shards. The manual aims at 48%, so give the nodes `--memory 10g` or more. It also asks for twice a node's memory in disk, and these six shared 80 GB.

That is another test, and does not undo this one's failure.

## Wrong guesses, and what is not known

- We expected a leak. The histograms show none before profiles grow, but our longest run had only 31 million events. A second run of the six nodes, of four minutes, had 135 to 226 MB live.
- We took the tables for nearly full. They were at about 60%, by calculation. The failed run's metrics and histograms were not kept, so its cause is inferred from the runs above.
- **This does not show that the rate can be held.** That run of four minutes ended long before the heap fills, and it missed the waits too: 781,000 a second were saved.
  Its host withheld 147 CPU-seconds, and 20 tenants moved. That was not examined here.
- The fair setting was not run here, for lack of disk.

## What would help

- A gauge and an alert for the tenants' share of the heap. Today `idgraph_graph_bytes` can be at a fifth of its limit when links are refused.
- The remedy of `memory_full` should say 64 members. Its advice holds: profiles that are no giants move with their tenants, so more nodes help, as does `-Xmx`.
- Profiles of 65 to 1,024 members could go back to bytes outside the heap while they are idle. Larger nodes need that most, since the share grows slowly:
  by the launcher's rules it is 1.4 GB on a node of 8 cores and 32 GiB.
