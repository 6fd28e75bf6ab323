# The simulated operator left a stray seed running

Two of the release's simulations failed on 11557de9f. The simulator was changed for both (44c006f84), and the product was
not. This is a second reading, by a model that did not write that change, against the
[fault model](../../docs/guarantees.md#fault-model).

## A restart during a format

`./idgraph simulate replay 71102615 --drills` ended with `no result within 1000 simulated ms` in `Cluster.format`. The
drill that loses everything starts each founder's machine, to format its disk as `init` does. The random restarts took
the running machine for a node and killed it, so the harness waited for a write that no longer existed.

**The test was wrong.** No node was running, and no promise was checked. Restarts are now held off during the formats.

**It is as strict.** All nodes are stopped before then, and restarts only hit running machines, so no node is spared a
restart. The random draws are the same. This drill never checked an `init` that is cut short, and still does not.

## A stray seed

`./idgraph simulate replay 71016215`:

| Second | What happened |
|---|---|
| 2.0 | The founder node-0 is decommissioned, and keeps running |
| 7.1 | Every disk is replaced by a copy and marked, also that of node-0 |
| 15.0 | The restore goes on without node-0, which stays marked |
| 24.2 | The founder node-1 gets a bad sector in its `cluster` file |
| 26.8 | Its two other seeds disagree, so it joins neither. It says "Stop those that do not belong, and restart this node" |

**The test was wrong to demand that this heals alone.** The fault model excludes nodes that a restore left out and that
still run. The node refused, named the cause, and gave advice that works.

**The product could still do better, so it is also an open bug.** The first reading held that `RetiredSeedsTest` demands
this refusal. But there the seeds are in two clusters that both serve. Here one seed only waits for a restore, and the
other's greeting shows that a restore with the same token has gone on. `ClusterChoice` could use that, and counts them
as one vote each. The product was frozen, so this has a row in [known issues](../../docs/known-issues.md#stalls-and-crashes).
`StraySeedTest` has a case that is expected to fail, and one that follows the advice.

**The first change was looser than it had to be.** If any retired founder was still marked, it restarted every member
that could not choose, and stopped all such founders. That could have hidden three real faults. The operator now acts
only if each is ruled out:

| Fault that it could hide | Condition now |
|---|---|
| A node cannot choose between seeds of one unfinished restore | A member has gone on, by a plan that does not admit the stray |
| A node cannot choose between good seeds, while some stray exists | Its message names the stray, and only those named are stopped |
| Two good seeds fail to outvote one stray | No more of its other seeds are members than are named strays |

The checks of answers, and the time allowed for healing, are unchanged. `--counts` shows how often it acts, as
`a stray seed was stopped`.
