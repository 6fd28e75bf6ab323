# Review of 0.6.0's fast paths

A reviewer who wrote none of them tried to get a wrong answer, a loss or unequal replicas out of pipelined lookups, the shared read barrier, the two
caches of repeats, overlapping deliveries, plain links and the parser. **None showed.** One other fault did: [`compare` took minutes](bugs/comparison-takes-minutes.md).
The verdicts are model-labelled.

## Faults under load

Real nodes of two loops shared four cores with the clients, and ran without the optimising compiler. Five writers sent links, repeats, redeliveries, unlinks, blocks
and erasures to four whole and four spread tenants. The links had no IDs, so only marks could stop a redelivery. Each node had three pipelines of up to
400 lookups: default ones, ones with `at_least`, and both. Every few seconds a leader's node was killed, cut off by a proxy, or paused and woken while cut off.

All calls were recorded and judged by `check --recorded`, against the model and the six promises. The clients checked that no `as_of` went back on a connection. Each run ended
with `compare`, and all replicas were equal.

| Run | Commit | Faults | Log entries | Lookups answered | Findings |
|---|---|---|---|---|---|
| Three nodes, level 3 | About f3eff9c0 | 7 | 88,209 | 95,815 | 0 |
| Four nodes 10 ms apart, and a tenant in a rush | The same | 9 | 444,690 | 130,128 | 0 |
| Three nodes, with a horizon that advances through 20 days of links | The same | 5 | 48,498 | 95,013 | 0 |
| Two new nodes and one of 0.5.1 | The same | 7 | 58,957 | 87,518 | 0 |
| Five nodes 6 ms apart, and a tenant in a rush | 18b63cfa | 9 | 293,609 | 176,152 | 0 |
| One new node and two of 0.5.1 | 18b63cfa | 7 | 67,864 | 88,396 | 0 |

Each run had 700 to 3,500 known repeats, and over 20,000 cached ones. Those at level 3 sent 74 to 104 write sets early, which is few.

**Can it see a stale read?** A build in which a leader's claim needs no witness passed at first. A paused leader found its successor's messages in its sockets on waking. Once the
cut came before the pause, that build failed **Fresh**. The third and the last two runs have that order.

Three kinds of finding were the test's own, and the table counts none of them.

- The checker tells masked events apart by their time, and ours shared times. That spoiled a first run, and gave three findings in the first with the planted bug. Times are now unique.
- The model has only the newest rules, and had 53 findings in the first run at level 2. So 0.5.1's checker judged both of those runs.
- The checker wants a record to declare what a link leaves out. For expired identifiers we copied that from the answers, and the model then judged it.

`bench --mix real` with 30,000 people found every answer right at 100,000 events a second, and at 50,000 with pipelined default lookups. Those two runs had no faults.

## The parser

The same bytes went to a gateway of 0.5.1 and to a new one, in one cluster at level 2. They had UUIDs, digests, fillers' hashes and near misses of each, odd times, names and tenants, and
over half of the bodies were mutated or cut. **All 5,262 bodies, with 58,690 events, got the same status and text, and the logs were equal.** Of them 1,713 were malformed. The comparison
left out positions, profile IDs and versions, the new `profile_of`, and the wording for an unknown op.

## Changed tests

| Test | Verdict |
|---|---|
| `RepeatCacheTest`, validity | Stricter: an entry must be the one last remembered, and growth and both hashes have cases |
| Its limits: 98% for 99%, two pages for one, an eighth for a sixteenth | **Looser, and the pages were raised after a failure.** They follow from entries of twice the size, and concern cost only. It measures 98.6%, two pages and a twelfth, so none of the old limits can return |
| `LookAheadTest`, `RowsTest`, `CallFuzzTest`, `SpreadWritesTest` | As strict: renames and additions |
| `ModelComparison` | Stricter, as the second replica takes no plain links |
| `FieldTrafficTest` | As strict, but a new step no longer has to be in some mix |
| `PollPaceTest` | As strict. Its two smaller numbers lie nearer the threshold |
| `LoopApisTest`, deleted | Its mechanism is gone, and `PipelinedLookupsTest` has the malformed targets and a barrier's time limit |

The builders knew no test for an early delivery that vouches for those before it. With that bug planted, one case of `OverlappingDeliveriesTest` failed already. A new one also kills the home's leader, and
fails in all four forms.

## The argument for exact marks

[It](exact-repeats.md) holds: both logs leave one state, and need different answers. But its second property said too much. In the first log the redelivery is dated after the unlink's receipt too, and
exact marks refuse a new link below a fast sender's mark. The property now says so, as its test always did. The argument rules out repeats that write nothing, and not marks that are written later.

## Not tried

TLS, Segment's format, the parser against a reference at level 3, a finalize under this load, clients that half-close, and rates above a few thousand recorded events a second. Plain links were
held only against the model, and were not counted.
