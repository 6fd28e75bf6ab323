# Running totals in place of walks over all tenants

## The problem

Four times a second the memory survey recounted every tenant's tables. With 2,400 tenants that held the loop for 6 to 10 ms. The sequencers' tick
walked all tenants five times a second, and each load report recounted every home.

## What was done

- A replica recounts itself when the tables' size has moved during its own work, and adds the difference to its shard's total and its tenant's.
  The survey visits only tenants whose total on the node is large, or who have giants. A cut-off for each replica would have been simpler, but it
  misses a tenant whose slices add up, and a small one whose block would be huge.
- A sequencer asks for its next tick while it has work. Otherwise its tenant is looked at only after it has run something, or after a change of the
  directory. Four more tenants of each shard are visited at every tick, for chores that only time brings. Visits go 32 to a task.
- Load reports use the counted sizes.

Taking a tenant's growth from the pool's own counter would save the recount. But a checkpoint's spool grows in the same pool during the tenant's work, and
would be charged to the tenant.

## Gains

Profiles of three nodes of two cores that saved 90,000 to 100,000 events a second, one run each, in µs an event:

| | Before | After |
|---|---|---|
| The survey | 1.73 | 0.02 |
| Recounts, which were part of it | | 0.23 |
| The sequencers' tick | 0.15 | 0.13 |

The tick gained little under this traffic, since nearly every tenant runs something in each period. On three idle nodes with 10,000 tenants it takes
0.5 ms a second on each.

## What is left

The aim of no periodic task over 1 ms with 10,000 tenants is missed by the load reports, every 5 seconds. On a busy machine one took 8 ms to make, of which
two thirds were the recount that is now gone, and 3 ms at the control leader. The planner still builds its whole layout in one task, and the search for replaced
tenants took 1.5 ms. Reports of changes only, and planning one cell at a time, would end that.
