# One node on a large machine

## Problem

One thread ran all of a node's shards. A saturated node used about 1.2 cores whatever its machine had, so the manual needed 200 small machines for three billion
identifiers. It told owners of large ones to start several nodes on each, and to give those one zone. Forgetting the zone could put all three replicas of a shard on one machine.

## Options

| Option | Why or why not |
|---|---|
| Move more work off the one loop | Parsing and lookups have left it already. What remains is the shards themselves |
| Several loops over one log and one set of peers | The log, its syncs and admission would be shared between threads, and the simulator could no longer replay a node |
| A supervisor with one JVM for each loop | Each would compile the same code, and none could read another's tables or use its memory |
| **Several whole protocol stacks in one process** | Chosen. Each loop is a member with an ID such as `a~2`, so the protocols stay as the simulator has checked them |

Only the last was built. Commit 1659e908 had an earlier form of it. This one differs in four ways.

| Then | Now | Why |
|---|---|---|
| Each loop had an equal share of `--memory` | They pool it, with the free pages | A whole tenant lies on one loop, so large machines would have spread as many tenants as small ones. And a directory could not gain loops, since its data would overflow the first one's share |
| A port for each loop, named in the routes | One port. A loop borrows the read windows of the others | Clients route to machines, and a batch over several slices is still answered in place |
| A move between two loops gave the machine two votes for a moment | The old voter goes first | Both orders have one round trip in which one machine's loss stops the shard. This one keeps a rule that the simulator can check at all times |
| A node that came back with fewer loops had the rest drained | It starts as many as the cluster lists | See the first seed below |

We first meant to route each lookup to the loop that has its tenant. That fails for a call with many tenants, and would have put loops into all of the lookup code.
Borrowing needs nothing there: a window was already safe to read from any thread. It needs only that the loops' clocks have one origin.

## What the simulator found

The seeds are those of the code at the time.

- **Seed 189.** A node came back on an empty disk with two loops in place of three, and its peers then rebooted. Their replicas waited for the third loop to say what they
  might have forgotten. The manual's remedy, to start the node on an empty directory, had already been taken. Draining could not help, since the shards had no leader.
  So we deleted the draining. A loop that a node starts late serves no clients until the next restart.
- **Drill 14.** A node gained a loop after its backup. In the restore a newer directory listed that loop, and all waited for it to be marked. A seal now says how many
  loops the copy had, and the first loop gives up the later ones. The file `loops-N` keeps a copy that left out the folders from passing for such a backup.

## Figures

