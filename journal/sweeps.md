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
