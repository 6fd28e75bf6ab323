# An independent check of the promises

## Problem

The `testkit` model and the real rules were written at the same time and are tested against each other, so they
could share a misreading. Its checker also leaves normalisation and the judgement of automatic repair to other tests. So
a second check was written from the published rules alone, in TypeScript, without reading either set of rules.
[Testing](../docs/contributing.md#checking-the-promises) says how to run it.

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
| Effects, overlapping epochs, cuts of giants and moves survive a failed leader; a 429 saves nothing | `load` |
| A request enters the log once, and a late `PUT` undoes no later one | `judge/delivery` |
| Old copies are noticed; an accepted loss or a restore repeats no position or ID | `losses`, `judge/loss` |
| Types, trimming, case, NFC, lengths, phones, placeholders, tenants kept apart | `statements/identifiers` |
| The worked example, times, refusals, body formats and limits, pipelining, 408, a 429 saves nothing | `statements/events` |
| Policy fields, 409, tenant names, the other error codes, lookups, paging, long polls, 410, keys, the cluster view | `statements/calls` |
| `demo`, `up`, `down`, `import`, the README's commands, exit codes, 503 without a majority | `statements/commands` |

Listed and not checked here: power loss, damaged and full disks, TLS and `credentials`, zones, the Java client, Kafka,
the SDKs, the console, most import options, the contents of metrics, `links` and `hotspots`, and all figures for speed
and size.

## Runs

All ran on 32 shared cores, at load averages of 20 to 250. The last of the first round took 5 minutes 19 seconds. It recorded 84,823 answers
and 161,749 log entries, 16,008 of them automatic repairs. All 38 groups of statements passed.

No run of the check on the unaltered system gave a wrong answer. The model agreed with the system from the first comparison.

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
| In that run 26 answers took 8.0 to 8.5 seconds, at a load near 90. All began within a quarter of a second of their node's start | The `timing` verdict failed, and stayed as strict. The cause was [found later](#late-answers) |
| A disk rolled back in place loses acknowledged writes if its only witness left before the snapshot and the third node is away. Tried once, outside the check: the event was gone, and its position and profile ID were given out again | Fixed for a copy written over the files (`OverwriteGuard`), unless that is [within a second](#the-rollback-again) of the copy. That and volume snapshots were [dealt with later](forgetful-disks.md#snapshots) |
| A node that retries inside a request can save it twice: 139 entries in that run, none with any effect | [Fixed](requests-once.md). The check now fails on one |
| Changes were said to be kept as long as their events. They get 64 bytes an event, and expired first | The docs were corrected, and the check follows them |
| One page gave the largest page of held pairs as 10,000. It is 1,000 | Corrected |
| Other nodes' refusals are listed about 100 ms late | Documented |

## The check's own mistakes

- The first cut cut nothing, because peers still reached the old ports behind the relays.
- Short runs wrote no checkpoints, so they only ever recovered from the log. A step now forces them.
- Homes moved only once the faults were over. Faults now follow the cluster's decisions to move.
- A flood used `login:0-0`, which is a placeholder, and a link racing with a change of region was not allowed its 503.
- Outgoing connections took the nodes' ports, which were in the ephemeral range.

## The repeat on release 0.1.0

The check ran twice more, unchanged, at a load of about 20: before and after the last fix below. Each time all 84 tests
passed, which are the fault steps, both clusters' verdicts with `timing`, and the 38 groups of statements.

| Commit | Took | Answers | Log entries |
|---|---|---|---|
| `09d611f` | 3 min 29 s | 74,609 | 151,014 |
| `dcc004a`, the release's last change | 3 min 47 s | 78,327 | 154,035 |

Some statements that it leaves out were tried once, outside the check, on three nodes at `09d611f`, and held:

- On one shard and on four: `links` and its cut at 2,000, the times in `explain`, `hotspots`, pages of `blocked`, and a
  block at the 20th login but not the 19th.
- Damaged later gzip members, nesting, the 64 KiB and 64-type limits, listing keys, and no decommissioning below three.
- Import from standard input, its column options, spreadsheet damage and the `country` guard; `export`, `changes`,
  `status` and `tenant`.
- The names of the metrics. The two that count refusals and ignored identifiers were absent while there had been none.

### The rollback again

Each case ran once, on real nodes and ext4. C is killed, B's files are copied, and A and B acknowledge `x`. Then A is
paused, B is killed and restored, and B and C are started.

*Safe* means that B and C answered 503 until A was back, and `x` was then there. *Lost* means that they served without
`x`, it never came back, and its position and profile ID were given out again.

| B's files | From copy to kill | From kill to restore | `09d611f` | `dcc004a` |
|---|---|---|---|---|
| `cp -a` over them | 0.1 s | 1.5 s | Safe | Safe |
| The same, and B restarted twice | 3 s | 1.5 s | Safe | Safe |
| All but `identity` put back, newer files deleted | 3 s | 1.5 s | Safe | Safe |
| The same, from a copy of a stopped B | 2 s | 1.5 s | Safe | Safe |
| All but `identity` put back, newer files deleted | 0.1 s, 0.6 s | 1.5 s | **Lost** | Safe |
| `cp -a` over them | 0.1 s | At once | Not tried | **Lost** |

The first guard looked only at `identity`, and allowed it to be a second later than the log's last mark. So a copy from
B's last second passed, however late it was restored. The guard now looks at the newest segment too. A restore within a
second of the copy still passed, until [the note](forgetful-disks.md#snapshots) closed it.

With its files left alone, B served with C at both commits: after SIGKILL, SIGTERM, and SIGKILL during a pause. At
`dcc004a` it also did after SIGKILL just as a pause ended, and at three moments of its start.

### Two tests that were changed after failing

**The `races` storm** fell short of its merges, and now sends up to 19 more rounds. It is as strict about answers. The
bound and the first round are the same, the model counts each log entry once, and every round is checked. The extra
rounds are short and run without the neighbours, whose figures cover only the first.

**The flood in `NodeTest`** went from 80 batches through a follower to 160 through the leader, with the same assertions.
The queue takes 84, so the old flood could not fill it, and still fails with nothing refused. The new test caught each of
four planted bugs: no bound, a refused batch saved anyway, no separate room for retractions, and no priority for them.
It no longer sends the flood through a follower. The promise check's flood, which goes through nodes at random, covers that.

## Release 0.2.0

The check gained two parts, `load` and `losses`, for what the release changed. They were written from the docs, and the
product's source was read only to explain a failure.

Three planted bugs show that `load` reaches the new paths:

| Bug | Caught as |
|---|---|
| A lookup passes an epoch that affects it | 22 findings under Prefix and 1 under Stable |
| An epoch runs as it was drafted | Nodes stopped in the first flood |
| A leader's effects leave out marks | Not at first: times nearly always rose, so no result depended on a mark. With very late links and unlinks added, 78 findings under four promises |

### Positions and IDs given out twice

The first run of `losses` failed Stable on all three tenants. A reopening moved each counter to the higher of the clock and
its old value plus 2^32. That step is 34 minutes of the clock for positions and 36 hours for IDs, so a second reopening
within that time ignored the clock. A backup from after the first reopening, restored twice, then leapt to the same numbers
both times. Raft's term and index had the same flaw.

The clock now decides whenever it is ahead of the counter (`Counters`, `AcceptedLossTest`). The price is that a clock which
is behind by about the time since the last reopening gets no fixed step to protect it.

### Late answers

With four clusters and some builds on three cores, `timing` failed in all three recorded parts: 189 answers took 8.0 to 9.8
seconds. All but six began within 1.5 seconds of their node's start.

A log of class loading showed why. About 1,000 classes were loaded in the 1.5 seconds before the first requests' time limits
had all begun, and counting the first answer took 0.4 more. The JSON and metrics classes are now loaded before the node listens, and the
limit counts from the request's head. That also took in the wait for an unknown key, which had been outside it. On one of
those cores, ten first requests took 7.8 to 8.05 seconds before and 7.3 to 7.7 after, in one run each. So there is more room,
but no guarantee.

`PUT` keeps its own limit. An earlier 503 would leave the gateway resending a change that its client has given up on.

The other six came on nodes whose protocol thread seems to have stood still for about 3 seconds. A request that is served on
that thread has its timer there too. Why it stood still was not established; the cores were overloaded.

### Two parts that stopped testing what they claim

| Failure | Cause | Change, with the same assertions |
|---|---|---|
| "Homes have moved" timed out in two runs of two | The planner never asked to move the lightest tenant. Probably that is because a 128 MiB node now counts 64, so the shard is crowded for half as long | The two tenants start 1.2 MB heavier, and are shed first |
| "The flood was too small", in one run of two | Its 300,000 short events were under every limit on bytes, and the faster nodes took them all | The identifiers are longer: 70 MB in all |

### The result

These ran once each, at the same time, on commit `adde112`, which has the release's last change to the product. The machine's
load was about 20.

| Run | Cores | Took | Outcome |
|---|---|---|---|
| `npm run promises` | 10 | 6 min 42 s | All 122 tests passed, with `timing`. It judged 128,238 answers and 429,562 log entries; `losses` counts a kept prefix once for each branch |
| `./idgraph faults`, seed 440375945 | 4 | 6 min 26 s | All 17 faults passed |
| `./idgraph simulate seeds 20000` | 10 | 4 min 40 s | [All passed](simulation.md#results) |

Afterwards `./idgraph simulate planted` caught 14 of its 14 bugs at the same commit.

The check's clients use only the cluster's admin key under faults. It puts back one backup at a time, always of a stopped
cluster, and accepts a loss only where a spread tenant's shards agree.

## Release 0.3.0

The check knew one tenant a request, the cluster's admin key, and lookups with members. Nearly every new path lay outside
that. It was extended from the documents; the product's source was not read, but for stack samples of one failure. The model's
new rules (hashes, `unconfirmed`) are the exception: their author wrote them, and they were then read against the rules' text.

| New | How it is judged |
|---|---|
| `POST /v1/events`, `POST /v1/resolve` | Each call is recorded once for each tenant, with that tenant's part of the answer, so all the old verdicts apply |
| `retry` | An `overloaded` event counts as never sent. Whatever the answer, a batch's events must first enter the log in order and as a prefix |
| Lookups without members | Routed and not, for a position just acknowledged, an old one, or one ahead. A 409 is wrong for any position that somebody had been told of |
| Keys, `timeout` | Calls use keys for every tenant at random, and a tenth have from 1 ms to 1.5 s |
| Rolling restarts; one tenant's trouble | The verdict `serving` |
| The disk rule | The part `disks`. Its snapshot is of the moment when the third node left, which 0.2.0 could not detect |
| The beat | The part `field`, which strikes only once every node has saved 8,000 batches in a second. The beat itself cannot be seen from outside |

`field` saves about 3 million events. That is too many for the model, at about half a millisecond each, so ten
tenants are modelled and 300 are *tallied*: each event is numbered and sent once, and its answer is held against the log.

Three planted bugs were built into real nodes together, and the first two steps of `disks` showed each:

| Bug | Seen as |
|---|---|
| A rebooted replica does not save that it is unproven | It answered without its witness; 335 findings under Saved |
| Only moved members get new copies | Old sizes and versions under Prefix, before the loss |
| `as_of` leaves out `at_least` | An answer as of 29 to a lookup for at least 87 |

### Findings

No run on the unaltered system lost an acknowledged event or gave a wrong profile.

| Finding | Outcome |
|---|---|
| After all nodes restarted under field traffic, none finished reading 80 MB of log in 190 seconds. Each tenant of each waiting request retried by itself, and that filled the loops until the load stopped | Fixed. The step then took 24 seconds |
| Through a node that did not lead the home, 15 of 20 lookups beyond the end of a spread tenant's log waited out their time and gave 503, not 409 | Fixed |
| `timeout` did not cover the wait for a key. Just after a restart, a call with 2 ms was answered after 4.3 seconds | Fixed, and now a statement |
| Requests that reached a node in its first 1.3 seconds, under field traffic and at a machine load of 55, took up to 8.7 seconds. In another run one with a `timeout` of 2 ms took 1.08 seconds, 0.2 seconds after a start | A [stated limit](../docs/guarantees.md#explicit). `timing` fails on it, and stayed as strict |
| A drain that waits for room is not listed among the problems | No promise was broken. It is now listed |

### Where the check was wrong

Four of these changed the workload, and none changed an assertion about an answer.

| Failure | Cause | Change |
|---|---|---|
| 410 from `log` after a restore | That is the new rule | It is now required for a lost position, and allowed only for one that is not in the log |
| No new tenant landed on the wanted shard | New tenants now avoid busy shards | Spare tenants are made before the load |
| The filler that forces checkpoints got 429 for 90 seconds | A nearly full node now weighs a request by its pairs. Smaller requests did not help | The filler has no pairs, and as many bytes |
| One of two homes never moved | The ballast was spread, which made room, before its shard had shed both. Nothing promises that move. The first guess, that the new mixed writes had sped the ballast up, was not enough: at its old pace the move came with 9 of the 90 seconds left | The same ballast arrives at 40% of that pace |
| A drain waited for ever | The data, now with lookup tables, filled the six nodes that were left to 70% | The cluster grows to eight nodes, not seven |
| An admin key for every tenant got 404 for creating one, where 403 was expected | The manual says only that it may not | Either will do, if no tenant is made |

### The result

The whole check ran once on `06ba8c6f`, which differs only in documents from `cda286a3`, the commit with the release's last
change to the product. Four parts ran at a time, for 7 minutes 32 seconds, on 32 shared cores at a load of 15 to 30.

**All 184 tests passed,** with `serving` and `timing`. They include 60 steps of faults and 50 groups of statements.

| Judged | Count |
|---|---|
| Calls, once for each modelled tenant in them; of those, with no answer | 438,955; 72,692 |
| Log entries run through the model, without automatic repairs; tallied ones | 791,633; 2,655,193 |
| Events with `retry`, as `overloaded`; as `unavailable` | 2,918; 10,571 |
| Answers with `at_least`; of those, 404s | 121,619; 7,719 |
| `position_ahead`; reads after a lost position | 4,755; 215 |
| Calls that had to be served during a rolling restart or another tenant's outage | 20,893 |

`losses` and `disks` count a kept prefix once for each branch. This is one run, and the late answers just after a start were
not fixed: on a busier machine `timing` can fail again. Nor does it reach cells, an upgrade, or the longer beat of a node
with many peers.

### Tests that were changed in this release

Every changed or deleted test was read against its earlier form. Most follow a changed rule or a removed mechanism. These were weaker:

| Test | Weaker in that | Outcome |
|---|---|---|
| `ReplayTest` | It pinned only the first edition's bytes | It pins both |
| `HttpListenerTest` | A hang-up was only a reset | It tries both kinds |
| `IdgraphClientTest` | It passed if routes were never asked for, and tried no refusal | Both are asserted |
| `ArchitectureTest` | All of `testkit` could use the Java client | Only the benchmark may |
| The check's `judge/repair` and `statements/identifiers` | A login's hub rate, and values that links now leave out, went unchecked | Each has a statement |
| `MemoryBudgetTest` | 92 bytes an identifier, not 85 | Stays: [seen times](seen-times.md) take the room, though nothing reads them yet |
| `FailingDiskTest` | A proposal that no follower can store now waits, where it had to fail | Stays: the leader goes on serving reads, and the request has its own time limit |
| The `kiosk` and `placeholder` storms | They run with `confirm_emails` off, so not under the default policy | They [run under the default policy](bugs/k17-storms-under-default-policy.md), and expect the pairs that it holds |
| `SharedValuesTest`, deleted | `import` no longer looks for a filler that recurs in a column that it reads | Stays: it now reads only known or named columns |

A second reader went through the six changes that were made to the check after it had failed, and accepted five. The sixth let every key for all
tenants get 404 where only the `admin` scope should, and now demands 403 of the others again. Two remarks were met in 0.4.0: the check now allows 410 only
within the leap that follows a reboot or a loss, and `MovesUnderFaultsTest` has a drain that waits for room.

## Release 0.4.0

At `22fb6a44` all 184 steps and verdicts passed, in one run of 10 minutes beside other load. Its model of the third edition was changed together with the
rules, so it is no independent evidence of those.

At `1867437f` `repair` failed in five parts, since its judge demanded [a retry that merges](bugs/repair-after-plain-unblock.md), and `timing` failed once, at a load of
about 70 on 32 cores. At `36ddbc7b`, with that judge changed, every verdict passed. One step did not: the floods of `load` brought no 429, so that part did not judge one. It was not run again.

That step had always depended on luck. A flood has twelve requests of 500 events under way, which is under 2 MB, and 8 MiB may wait. So it gets a 429 only if a write waits 400 ms at a leader that is
slow but in office. Beside other load a run got 14 among 57,000 answers. Admission was sound. The part now has one more step, which sends 40 MB at once and demands a 429. The floods and all assertions are as before.

## Release 0.5.0

All runs had 3 to 7 cores, and a share of 4 more, on a machine at a load of 60 to 190 on 32. The check asks for 12. [The review](review-promises.md) has the changes to the checker.

| Part | At `d28fcc0b` | At `4d4adf35` |
|---|---|---|
| `statements`, `disks`, `losses` | Passed | Passed |
| `outages` | Passed | `timing` failed, and so did a new forgery |
| `load` | Passed | `timing` failed |
| `field` | Not run | `timing` failed |
| `rebalancing` | Five nodes were full before three were added | Seven nodes had no room for the rebuild, so the last three steps were skipped. Every verdict passed |

The second run judged 635,468 calls and 6.5 million log entries, of which 6.1 million were only tallied. Among them were 115,047 automatic retries, 24,862 blocks and 1,423 parts.
No verdict failed but `timing`. In the first run's records the slowest repair took at least 3.3 seconds.

- **`timing`** failed in one burst in each part, of two seconds or less: as all nodes started in `field`, as 40 MB were sent in `load`, and during a pause in `outages`. Calls with the default timeout took up to 8.9 seconds, and others up to 2.6.
  That fits [a node without CPU](bugs/k11-late-after-start.md), but was not proved. These parts were not run again.
- **`rebalancing`** adds data for as long as it runs, and its nodes are nearly full by design. Both times the cluster listed `no_room`. Its ballast takes 845 bytes a link, or 939 when spread, as in 0.4.0.
  The other tenants' memory was not compared. A trial with the ballast capped at 65,000 links passed every step, but it was also quicker, and the failed run had only 66,451. So the cap proves nothing, and was not kept.
- **The forgery** stretched all times a thousandfold, to make repair late. It made none late, since a gap between writes counts as 2 seconds at most, and few writes lie between a cause and its repair. It was dropped.
  `CheckerTest` has late repairs, and the forgery without automatic blocks is reported as late.

Between those commits, `check`, `bench` and all 18 `faults` passed, with equal replicas. Four storms with floods of 100,000, and `races` on one shard, had no violation.
All four missed a target for the neighbours' waits, on cores that they shared with other clusters.
At `4d4adf35`, with four clusters at once and spread tenants of 5,000 members, `ring`, `chain`, `stars`, `dense`, `shatter` and `overload` had no violation either. The first four showed a cut in 0.5 to 0.9 seconds
at p99, against a target of 0.25, and `overload` accepted 37% of capacity, against 60%. `batches`, `greed` and the spread `races` were stopped for lack of time. The storms' targets still need a run on idle cores.
