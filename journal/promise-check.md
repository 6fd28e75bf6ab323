# An independent check of the promises

## Problem

The `testkit` model and the real rules were written at the same time and are tested against each other, so they
could share a misreading. Its checker also leaves normalisation and the judgement of automatic repair to other tests. So
a second check was written from the published rules alone, in TypeScript, without reading either set of rules.
[Testing](../docs/testing.md#the-promise-check) says how to run it.

## What was listed

| Statements | Checked by |
|---|---|
| Saved: every acknowledged event and policy change is in the log, at its position and in order | `judge/delivery` |
| Once: a redelivery tries no pair and changes no profile; `duplicate` | `judge/judge` |
| Prefix: members, version, counts, paths, exports and 404s at their `as_of`; pages of log and changes never differ later | `judge/reads`, `judge/delivery` |
| Fresh: real-time order of default reads and writes; `at_least` and its 10 seconds; empty pages only at the end | `judge/order` |
| Stable: owners, survivors, splits, redirects, no reuse, every change with its `moved` | `judge/reads` |
| Explicit: statuses, all five hold reasons, `still_connected`, `ignored`, the held list, `Retry-After`, 8 seconds | `judge/judge`, `judge/order` |
| Repair blocks every hub, nothing else and nothing unblocked, and retries what a split frees | `judge/repair` |
| A fault costs only time; empty and old disks catch up first | `outages`, `rebalancing` |
| Types, trimming, case, NFC, lengths, phones, placeholders, tenants kept apart | `statements/identifiers` |
| The worked example, times, refusals, body formats and limits, pipelining, 408, a 429 saves nothing | `statements/events` |
| Policy fields, 409, tenant names, the other error codes, lookups, paging, long polls, 410, keys, the cluster view | `statements/calls` |
| `demo`, `up`, `down`, `import`, the README's commands, exit codes, 503 without a majority | `statements/commands` |

Listed and not checked here: power loss, damaged and full disks, TLS and `credentials`, zones, the Java client, Kafka,
the SDKs, the console, most import options, the contents of metrics, `links` and `hotspots`, and all figures for speed
and size.

## Runs

All ran on 32 shared cores, at load averages of 20 to 250. The last took 5 minutes 19 seconds. It recorded 84,823 answers
and 161,749 log entries, 16,008 of them automatic repairs. All 38 groups of statements passed.

No run of the unaltered system gave a wrong answer. The model agreed with the system from the first comparison.

To see that the check can fail, three of the simulator's planted bugs were built into real nodes:

| Bug | Caught as |
|---|---|
| A lookup mixes positions | 6 findings under Prefix |
| A cut-off replica keeps answering | 8 findings under Fresh |
| A forgetful disk votes | A tenant that never answered again |

Every run also falsifies its own record in seven ways, and expects each to be noticed.

## Findings

| Finding | Outcome |
|---|---|
| Three nodes were given new addresses one by one. The last never rejoined: its stale seeds replaced the right addresses in its saved directory | Fixed. A failed dial falls back on the replaced address (`TcpNetworkTest`) |
| On a wiped node, log, changes, profile and tenant reads took up to 10.4 seconds. Finding the tenant and making the call each had a time limit, and the whole had none. It first looked like a busy machine | Fixed (`StrainedClusterTest`) |
| In the last run 26 answers took 8.0 to 8.5 seconds, at a load near 90. All began within a quarter of a second of their node's start | Open. The likely cause is a cold JVM before the time limit starts. The `timing` verdict failed, and stays as strict |
| A disk rolled back in place loses acknowledged writes if its only witness left before the snapshot and the third node is away. Tried once, outside the check: the event was gone, and its position and profile ID were given out again | Open, and a known limit. Refusing would also stop an honest restart with one node away |
| A node that retries inside a request can save it twice: 139 entries in the last run, none with any effect | Documented |
| Changes were said to be kept as long as their events. They get 64 bytes an event, and expired first | The docs were corrected, and the check follows them |
| One page gave the largest page of held pairs as 10,000. It is 1,000 | Corrected |
| Other nodes' refusals are listed about 100 ms late | Documented |

## The check's own mistakes

- The first cut cut nothing, because peers still reached the old ports behind the relays.
- Short runs wrote no checkpoints, so they only ever recovered from the log. A step now forces them.
- Homes moved only once the faults were over. Faults now follow the cluster's decisions to move.
- A flood used `login:0-0`, which is a placeholder, and a link racing with a change of region was not allowed its 503.
- Outgoing connections took the nodes' ports, which were in the ephemeral range.
