# Erasure

An erased person must stay away through redeliveries, restores and returning nodes, though none of their values may be kept. Tenants that erase nobody should not pay for it.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| Where floors live | At the tenant's home, under a 48-bit key and 64 bits of a seeded SHA-256. A tenant without floors pays one comparison for each link | At the slices, as planned. Every draft and every settled repeat would have had to read them, and to catch up on them. The price is that a tenant's floors must fit on one node |
| Retracted pairs | They keep their text, and a paced pass conceals those of erased people. Purges wait for the pass | Hashing every retraction, or indexing them by identifier, which all tenants would pay for |
| Later entries of the log | Stored as they came, concealed when read, and purged later | Rewriting batches as they are applied, which would change the digest and make a replay differ |
| Erasures in a spread tenant | An epoch that overlaps no earlier one, whose planner follows members and held partners to their closure | Catching up on a stale draft, which cannot find what it never read |
| A person with very many held pairs | `detach` entries take them away first | One epoch without a bound |
| Freed cells | Not wiped, since checkpoints and snapshots copy only live records | Wiping on every free |
| Going back | The archive keeps the resolved floors apart from the log, and a restore erases by those | Replaying the `erase` events, which at an earlier position would find other profiles |
| `mark-restored` and `accept-loss` | The census sets aside a tenant that lacks an archived removal | Applying removals while it serves |
| A profile that may be several people | The rules refuse it if the erasure has `if_one_person`, which the command, console and Java client send by default | The command's own lookup, which a merge could overtake. Or refusing a plain `erase` too: a profile passes the tenant's limits only by a `release` or an earlier policy, so that would turn down just those whose accounts an operator had joined, inside a 200 that a forwarding program may not read |
| An unknown field of `erase` or `unsuppress` | Refused | Skipped as for other ops, by which `"scopes": "identifier"` erased the whole profile |

An `unsure` link now gives its full time as the seen time, so that the floor covers it.

## What went wrong

- A retraction of a concealed pair deleted its own record.
- An erasure by fingerprint of a tenant's own type left its held pairs. The simulator found it.
- Directories from before an earlier restore brought people back, since their erasures were under the later cluster's folder. The drills found it. Removals now come from those folders too.
- The planner left out the held partners' pages, so whole and spread tenants dropped pairs in different orders.
- A restore to an earlier position queued every split for repair again. If a removal had made room since, the second repair merged two profiles. The first record after a repair now says how far repairs had come.
- Replicas compared one floor in each range, as if it were a giant. After 70,000 erasures a comparison took minutes and cost a shard its leader. Only the benchmark showed it.

## Measured

Three nodes of two cores, on a machine whose other cores were overloaded, took field traffic for 2,400 tenants, 24 of them spread. A script made people of five identifiers in those tenants and erased them two seconds later.
Each row is one run. The first is of an earlier build, with Serial where the others had ZGC, so they compare only roughly.

| Field events a second | Beside them | Protocol thread, µs an event | p99 to acknowledge and to look up, ms |
|---|---|---|---|
| 100,000 | Nothing | 9.4 | 107, 6 |
| 50,000 | 1,000 erasures and 4,000 new links a second | 29.4 | 269, 5 |
| 100,000 | The same | 21.3 | 578, 14 |
| 100,000 | Those floors, and one tenant with 15,000 cookies a second that fall due after 4 seconds | 20.7 | 592, 13 |

In the last two the driver fell behind. No request failed, and the replicas compared equal, but the aims of 250 and 10 ms were missed. Of 910,000 cookies at most 204,000 identifiers were held, and that was still rising slowly.

Without erasures, a quarter of a percent of the profile's samples were in code for floors, horizons and sweeps. That leaves out the raising of seen times.
With floors, a link whose time is not above the tenant's highest floor looks up each identifier in their table, and misses the cache. That took 2.6 µs an event, and goes on after the erasures. Prefetching those slots seemed the next step.

### Repeats skip the floors

A repeat names only members, and a member has a floor only if it has returned. So the home keeps the highest floor of a returned identifier, and a repeat above that looks nothing up. That beats prefetching, which would still hash
each identifier. An old repeat in a tenant where people have lately returned pays as before. The planted bug `repeat-ignores-floors` shows that the seeds reach this.

The lookups fell from 2.6 to 0.12 µs an event, by one profile of each build. These rows are rounds of one run of `bench --traffic erasures` beside field traffic, on three nodes of two cores, under the profiler.

| Field events a second | Erasures a second | Protocol thread, µs an event | p99 to acknowledge and to look up, ms |
|---|---|---|---|
| 200,000 | 0 | 8.4 | 233, 18 |
| 100,000 | 1,000 | 13.7 | 111, 8 |
| 200,000 | 1,000 | 11.9 | 2,930, 3,425 |

In the last the two drivers, which shared two cores, fell 3.4 seconds behind and sent 170,000. The busiest loop was at 69%, so that row does not show what the nodes can do. In the others the driver's p99 was 2 and 4 ms late.
All 72,000 erasures removed their five identifiers, with a p99 of 559 ms over the later rounds. An erasure takes about 70 µs of all nodes' CPU in the rules and the planner. Messages nearly doubled, probably since erasures get epochs of their own.
In the first row 0.05 of 17.4 µs were in code for floors, horizons, sweeps, purges and seen times.

## Tests that changed

`simulate --expiry` and its test are gone, since ordinary seeds and drills now expire and erase. The tests of large profiles, of pieces' IDs and of lookup tables remove identifiers too.
The simulator's clients give each variant of an event its own ID.

## Open

- In a spread tenant, erasing an identifier whose held pairs are not listed walks the whole pair table, which in a very large tenant may outlast the write's deadline.
- A replay cannot cut an erasure that needs over 28 MB of records, and [runs it on one shard](bugs/large-erasure-fails-spread-restore.md).
- Blocks and erasures that alternate on one giant profile make small epochs.
- Horizons do not free concealed retractions.
- The fault runner and the promise check send no erasure or expiry.
