# Sweeps

## The problem

A tenth of field traffic brings a new cookie, and nothing ever left. The rules can now remove an identifier, but only when an entry names it. Something has to
find what is due, at the home's leader, without holding up writes or neighbours, and a restore must not undo its work.

## Where a sweep keeps its place

An earlier, shelved form replicated each sweep's cursor, by a command that paused the tenant at every step. Here nothing is replicated. The search only reads, and the
rules check each named identifier again, so a step may be lost or repeated. The price is that a new leader cannot know how far the last one got. It sweeps at once, from a random key and round
to it again. Starting at 0 would have let frequent elections starve the end of a large tenant. No time index was built: it would cost every repeat a write, for a walk that takes minutes.

The one ordering that matters is against the policy. An operator who sees a mistake and ends the policy expects nothing more to go. A change of policy already has the tenant
to itself, so it withdraws the sweep's queued entries before writes go on.

## When

A fixed 6 hours keeps the promise of a day with room for two misses. But memory then follows the sender's rate and not what is live, so growth by a quarter also starts a sweep. That costs about five
reads for each new identifier. The pace is fixed for each node: a step every 10 ms, and 25,000 removals a second, which is twice a node's share of the peak on a dozen machines.
Neither number was tuned.

## Undated identifiers

No count of them is stored, so a first expiry walks the tenant. That cannot fit a call's 7 seconds beyond about a million profiles. The walk therefore runs at the home's leader, between
calls, and a repeated `PUT` joins it. Refusing large tenants outright, or sampling, would each have broken the promise for those with the most to lose.

The first form had a race. An undated link that came behind the walk, or in the second before the first sweep, was acknowledged and then removed. Now a count of none
is followed by an entry that sets the horizon to the first usable date, which removes nothing, and by a second count. The sequencer puts the same entry ahead of all writes when a policy's type has no horizon, as in a new tenant.
The price is a horizon that outlives a `PUT` which fails after it. A flag in the policy and in each entry would avoid that, and is the better form if the formats are opened again.

Nothing records which types a tenant has ever had either. The warning is for a type of which it has none now.

## Restores

Horizons could have gone in the register. But a new control leader writes that whole, from what it knows, and would drop the horizons of a tenant whose home is down, which is when they
are needed. Each lineage has an object of its own, merged with what the archive has.

Raising the horizons and leaving the rest to the sweeper fails twice: the restored policy may be from before the expiry, and the tenant would serve what had expired meanwhile. So the stand-in is swept before it
opens. That comes after the leap, since the entries and the IDs of split profiles must be new ones. The first attempt read the stand-in as any reader does, and timed out, because its home's shard refuses questions until it is finished.

## Not done

- `mark-restored` and `accept-loss` apply no archived horizons, and `tenant recover --discard` drops them. A policy that survives sweeps again, but one that was set in the lost part is gone, and its identifiers are back.
  The census reads the archive's revocations, and could read `ArchivedHorizons` there too. The sweeper would then have to sweep to horizons that no policy names.
- `backup verify` does not read the archived horizons, and nothing prunes them. A damaged object fails that tenant's restore, and later saves, until it is deleted.
- The 429 of a long count has no test, and no tenant large enough for it was tried. Neither was a tenant at its memory limit.
- Sweeps have no metric, and the simulator has no planted bugs for them. The drills, the fault runner and the promise check send no expiry. Nobody but its authors has tested it.
- The naive model knows nothing of `unsure` links.

## Measured

Three nodes with `--memory 512M` and the sender shared three cores of a busy machine, in one run of 5 minutes. A whole tenant and one on three shards each got 6,000 new cookies a second, dated so that they fell due after 10 seconds.
Three in ten came with one of 20,000 logins, and a tenth of those with a second login as well. A third tenant wrote and looked up one event at a time.

| | After 40 s | After 160 s | After 280 s |
|---|---|---|---|
| Cookies sent | 481,000 | 1,923,000 | 3,365,000 |
| Identifiers held | 227,000 | 215,000 | 217,000 |
| A node's graph, MiB | 31.0 | 29.9 | 30.2 |
| The third tenant's p99 to acknowledge and to look up, ms | 40, 7 | 28, 7 | 24, 7 |

No request was refused. In the first 20 seconds, with code still being compiled, those p99s were 84 and 15 ms. The disk grew to about 820 MB a node, and fell to 115 MB once the log had been cut.
So it is bounded by the log's own limit, which this run was too short to show as a level.

In a second run of 80 seconds, one node was killed and started again. The counts stayed in the same range, the replicas compared equal, and a copy was restored from the archive.

The naive model agreed with the rules' executable statement on 150,000 entries of random logs, 13,000 of them expiries. The simulator's first run with expiry found a removal that split a profile into the wrong pieces.

## Keeping up

The fixed pace was far below what a node takes in. Raising it would have let every first sweep of a large tenant crowd its neighbours. And one page at a time, each waiting for its commit, bounds a spread tenant whatever the pace.

So a sweep is paced as a concurrent garbage collector is. It is to end by the time that the tenant has taken in another quarter of its size. While it is behind that, its steps come a millisecond apart, read from the epoch that
the slices already have, and do not wait for the last 64 steps' entries. Entries without links go first in the queue, so a sender cannot outrun them. The next sweep now counts new identifiers from the last one's start,
and not net growth from its end. A page names 512 identifiers in place of 2,048, to hold the loop less. These parts were not measured one by one.

`bench --traffic churn` ran three nodes and the driver on eight cores of a busy machine, once for each row.

| Pace | Cookies a second | A node's limit, MiB | Its tables by fifths of the run, MiB | p99 to acknowledge and to look up, ms |
|---|---|---|---|---|
| Fixed | 100,000 for 50 s | 512 | 48, 134, 216, 307, 384 | 267, 26 |
| By growth | 100,000 for 125 s | 102 | 53, 72, 83, 85, 87 | 13,715, 99 |

In the second the sweeps kept up with 11.3 million cookies, but the level of twice the live cookies lay near the nodes' limit. 756 attempts failed, most likely for want of room, and the driver fell 14 seconds behind.
Both rows had a profiler attached for 10 seconds.

A tenant that is refused for want of room takes in nothing, so nothing brings its next sweep forward. It can then wait six hours for room that is due. That is by reading, and is not mended.

Settled: a refusal now starts a sweep, a minute after the last at the soonest, so a full tenant with nothing due does not sweep without rest. See `ShortageEndsTest.aFullTenantIsSweptSoonAfterItsCookiesFallDue`.

## Churn and erasures under load

Each figure is from one run of churn or erasures on three nodes, on eight cores of a busy machine.

| Load | Result |
|---|---|
| 1,000 erasures a second beside 100,000 field events | A p99 of 111 ms to acknowledge and 8 ms to look up |
| 100,000 new cookies a second, 11 million in all, on nodes of 256 MiB | Memory levelled off at twice the 300,000 that were not due. That nearly filled the nodes, and the p99s were 14 s and 99 ms |
| Field traffic alone | 0.3% of the CPU is in code for forgetting |

Both take `--rate` and `--seconds`, and leave the first third of the run untimed.

`--traffic churn` sends a whole and a spread tenant new cookies that fall due after 3 seconds, a fifth of them with a login, and makes 1,000 lookups a second. It gives the peak identifiers and memory in each tenth of the run,
and the disk's too if it has started the cluster.

`--traffic erasures` makes people of five identifiers in the tenants of field traffic, erases them two seconds later, and checks that all five went. Run it beside that traffic, with the same `--people` and `--tenants`.
