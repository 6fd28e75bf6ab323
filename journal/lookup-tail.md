# The lookups' tail, and the floor of their cost

The aims were a p99 of 2.5 ms at 240,000 events a second and 4 at 400,000, and 17 µs a lookup in place of 31. The method is that of [the shared questions](shared-questions.md#method).

## The tail

The driver listed its slow lookups, and we held them against the nodes' pauses. At 400,000 a second, these shares of all lookups took over 2.5 ms:

| | In a pause | Driver late | Others | p99, ms |
|---|---|---|---|---|
| All threads alike | 0.99%, 0.85% | 0.17%, 0.08% | 2.3%, 1.3% | 8.7, 5.3 |
| The lookup thread ten steps of `nice` ahead | 0.89%, 1.11% | 0.05%, 0.03% | 0.65%, 0.73% | 4.6, 5.9 |
| And [shorter pauses](collector.md), in eleven turns of a later run | 0.3 to 0.7% | Under 0.1% | 0.1 to 0.7% | 1.6 to 3.2 |

At 240,000 that run had 1.5 ms. Each cause hid the other, since either alone filled the last hundredth.

The thread already had a short time slice, yet it waited for a core 2 to 6% of the time. Linux lets a waking thread in only if it has not had more than its share,
and otherwise looks again at the next tick, of 4 ms here. With more weight it waits 1%. The price is that the loop waits more, about 8% of its time in place of 6.
Lowering all other threads would need no privilege, but would lose the node its share beside other processes. So the thread raises itself where it may.

In overload it costs writes, perhaps because Linux balances cores by weight, and so leaves the other threads on one. These are turns of two later runs, the second on a machine of its own with two loops a node:

| Offered, thousands a second | Saved with the priority; without | Lookup p99 with, ms; without |
|---|---|---|
| 400 | All; all | 2.2; 3.7 |
| 850 | 556, 372; 588, 490 | 22, 28; 87, 92 |
| 1,400 | 337; 394 | 130; 914 |
| 900, second run | 586; 665 | 46; 390 |
| 1,400, second run | 534, 695; 668 | 336, 58; 184 |

We kept it, since a write can be sent again and a late lookup is useless. Five steps, or six for the loop as well, were no better.

A short slice for the loop changed nothing: 5.6 and 5.0 ms against 5.0 and 5.0. Nor did a core each for the loop and the lookup thread. Keeping all other threads off the loop's core gave 8.3 and 11.8.

`idgraph bench` has not confirmed these tails. In its one run the host withheld 380 CPU-seconds. It had 5.1 ms at 240,000 with its drivers 2.8 ms late, and new nodes saved only 298,000 of 400,000.

## The cost

| Part | µs a lookup |
|---|---|
| `send`, with the receiver's TCP on loopback. About 3.5 is waking the client's core | 12 to 14 |
| `recv`, polling and sleeping | 4 |
| The tables | 4.5 |
| Head, route and key | 3 |
| Netty, floors, metrics and the answer | 6 to 8 |

So the kernel alone takes what we aimed at, for one `send` and one `recv` that a single lookup cannot do without. **The aim is missed:** it is 27 to 30 µs.
The gain from 31 is within this machine's swings. The only change kept for cost is that the pace no longer holds a set of connections, which was 0.4 µs of a profile. A lookup still makes 1.3 KB of garbage.

**Overlapping the cache misses of a poll lost.** `experiments/lookup-cost/prefetched-rows.patch` reads all sockets first, and then walks all lookups' tables in step.

| Lookup thread, µs an event | |
|---|---|
| One lookup after another | 3.90, 3.75, 3.60 |
| All heads first | 3.87, 3.87, 3.55 |
| And prefetched in rows | 3.92, 3.97, 3.73 |

Reading the tables fell from 0.61 to 0.21, and the prefetching took 0.38. We had expected to save 0.4. A poll has only nine lookups, of two kinds, which may be too few to overlap.
Without writes it saved about 5% of a batch of 16.

`experiments/lookup-cost/at-rate`, in five rounds without writes, with 50,000 people. At 9,000 a second the process took 25 to 30 µs a lookup and Valkey 23 to 27, which is 1.1 times in the medians.
In batches of 16 at 100,000 a second, the lookup thread took 2.6 to 4.5 µs, with a median of 3.4, and the process 3.1 to 6.0.

## One lookup against a `GET`

The lookup thread's CPU time for one lookup with `at_least`, beside a Valkey server's for a `GET`. These are medians of three runs of
`experiments/lookup-cost/at-rate`, over loopback on a busy AMD EPYC virtual machine. About half of a single lookup's time is the kernel's.

| Lookups a second | Valkey | Single | Pipelined by 16 | In batches of 16 |
|---|---|---|---|---|
| 9,000 | 22 µs | 25 µs | 10 µs | 11 µs |
| As many as it takes | 9.3 µs | 15 µs | 2.5 µs | 1.6 µs |

A default lookup costs several times as much, since it needs the loop and other nodes. Many of them lower the rate of writes that a cluster
takes, so pass `at_least` where you can.
