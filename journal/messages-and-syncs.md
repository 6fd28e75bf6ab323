# Fewer messages, syncs and wake-ups

## Problem

In 0.1.0 the rules were under a third of the CPU time of steady traffic. The rest was spread thin, so the cost was counted
by kind. This is async-profiler over three nodes, for a million events in batches of 500 on four connections:

| Part | ms |
|---|---|
| Rules, lookups and the kept log | 1,980 |
| JIT compiler: see [the warm-up](warm-up.md) | 910 |
| Log writes, syncs and their threads | about 600 |
| Sockets | 440 |
| Sleeping and waking | 480 |
| Parsing | 340 |
| Raft, calls, HTTP, answers and the collector | about 1,330 |

The threads were woken 36,000 times for 2,000 batches. At this load there is little to share a wake-up with, so each
message or hand-off is paid in full, in the kernel and in cold caches.

Unless marked *quiet*, figures are from a 32-core virtual machine whose speed changed by half with its load.
Variants ran at the same time, or were compared by their ratio to the time spent parsing.

## One follower at once, the other in lumps

A commit needs one follower. The leader now sends at once only to its *partner*, and to the other on a 25 ms beat that all
of a node's groups share. News of a commit rides on the next append or lump. In the simulator a write went from two
appends and up to two notices to under one and a half messages from the leader (`LumpsTest`).

- The partner is whichever follower first acknowledges a new entry. So a slow or dead partner needs no detecting: the
  next lump commits, and the roles change. A fixed choice would have needed a timer for every write.
- A follower may hear of a commit up to 50 ms late, which a read with `at_least` would feel. So a follower with a
  waiting reader asks, and gets everything at once for 100 ms. With 1,000 such lookups a second beside 250,000 events,
  their p99 was 2.0 to 2.9 ms, against 2.6 to 3.0 in 0.1.0.
- Four shards gain little, because their lookups keep the followers asking. Two milliseconds in place of 100 gave the
  same cost a pass, within noise, and 7% fewer events a second.
- The price: for up to 25 ms an acknowledged write is on two disks, not three.

## The log's writes

The log goes past the page cache, over zeros written 512 KiB ahead, and the write moved from the loop to the thread that
syncs. Recovery did not change, since zeros look like a torn last frame.

- It is a write and then `fdatasync`, not `O_DSYNC`: one more system call, but the same code on a file system without
  direct I/O, and tools that count or delay syncs still see them.
- Recycling old segments would avoid the zeros, but only once the log is at its limit, and old frames would have to be told from new.
- The price: small frames are written twice, and a replica that catches up is fed from the leader's disk, not its cache.
  In one run each, with a node returning after 16 s away at 200,000 events a second, ack p99 was 26 ms against 12.

Lumps and direct writes were landed together and not timed apart. With cheaper syncs, their spacing was measured again
(*quiet* but for the four variants, means of three runs):

| `--sync-interval` | 0 | 2 | 4 | 7 |
|---|---|---|---|---|
| Thousand events per CPU-second | 187 | 203 | 201 | 206 |
| Thousand events a second | 374 | 362 | 308 | 230 |

The default went from 4 to 2.

## HTTP on the loop, while it has time

Serving all HTTP on the loop took the cost outside the rules and the compiler from 9.2 times that of parsing to 7.7. It had been
turned down before, because a flood could hold up heartbeats, and it would cap a node at one core. So connections move:
to the loop for small keyed events and lookups, and back for anything else, or when the loop is over 85% busy, or
16 requests are in flight. A connection's first request, and so its TLS handshake, never runs there.

## The first checkpoints

One pass in five cost twice as much as the others. The rule that lets idle groups release the shared log took a group
without a checkpoint for an empty one, so six busy groups wrote 530 MB to free 256 MB. The rule now counts the group's own
log too. Later checkpoints still cost what they did: about 4 CPU-seconds for 530 MB on each of three nodes.

## Smaller things

| Change | Result | Kept |
|---|---|---|
| Hex digits and built-in type names, a word at a time | `IntakeBenchmark`: 383–410 ns an event to 342–360. The first version took `W` for a digit; a test of every byte in every place caught it | Yes |
| Recent outcomes in pages, not two doubling buffers | Young pauses of 20–29 ms under steady load went away; lookup p99.9 from 16–22 ms to 7 | Yes |
| Young generation of up to 256 MiB | For `idgraph node`. Nodes of `idgraph up` share a machine and keep 64 | Yes |
| Sharing leadership checks with appends | Not built. By estimate the checks are over half of the remaining messages, but an append's answer waits for a sync, and a lookup has 10 ms | No |

## Outcome

*Quiet*, three seeds, with Valkey run twice beside each. This includes the work on the rules in [speed](speed.md). Warmed
nodes did 158,000 to 175,000 events per CPU-second, against 102,000 to 107,000 for 0.1.0 and 76,000 to 99,000 for Valkey.
That is 2.1, 1.8 and 1.8 times Valkey, so the target of 2 was met in one run of three. Four shards reached 0.8 to 0.9 times.

## Wrong guesses

- That lumps would halve the syncs. Every node leads some shards and is a partner for others, so about one sync a batch remained.
- That waiting longer between syncs would keep paying. Past 2 ms it only lowers the rate.
