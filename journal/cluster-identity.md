# Strangers, duplicates and clocks: what a node believes of its peers

## The problem

Release 0.2.0 trusted whoever knew the cluster secret and claimed a node's ID. Three faults were reported against it, each reproduced
on three local nodes. A node started on another cluster's data made the sound nodes doubt their own disks. Two processes with one ID
joined in turn for ever. A node whose clock was three hours out stamped unlinks that older links undid. Nothing here was chosen by
measuring; the options were weighed on paper, and the chosen ones tested.

## A cluster's ID

| Option | Why not |
|---|---|
| Derive it from the credentials or the seeds | Those are just what two clusters share when somebody starts afresh at the same addresses |
| An option of `init` | Programs that follow the old docs would lack it |
| The control leader draws it once | Until then the founders have none, and must talk to anybody. An old node at a founder's address would be let in |
| **A random mark for each founder** | Chosen |

Each founder draws its mark before it sends a byte. Nodes pool the marks that they know, and two IDs conflict if one founder has two
marks. A new founder `a` thus conflicts with any cluster that has had an `a`, yet a founder that first starts a week late does not.
Marks only accumulate, so only a node's own has to be on disk before it speaks.

Old data has no marks, and an upgrade is exactly when directories get mixed up. Founders' incarnations looked usable, but `init` gave
them all the same constant. The first tenant's seed is random, never changed and in every node's copy of the directory, so its hash is
the mark. An old cluster without tenants has none, and agrees with any other old one; so does a node that never heard of the first tenant.

An empty node could adopt the first ID that it meets, but a stranger may call first. It waits for most of its seeds, or after two seconds
goes by most of those that it has met. A restored backup has its source's ID. We found no way to tell the two apart.

## One process for each ID

"The newer wins" is what 0.2.0 did. "The older wins" lets a paused machine wake and oust its replacement, with a disk that lacks what
the replacement acknowledged. So the connected process keeps its ID while it answers a ping sent after the rival came, and one that was
replaced is never let back. Bytes that merely arrive prove nothing, as a dead process's may still be in a buffer. For a holder's first five
seconds the older wins, so that two started together do not each lose at a different peer. The loser exits, and first clears its note,
so that its next start is unproven.

## Clocks

The heartbeat could have carried the time, but a node must work while the control group is down. Each node reads up to four peers instead,
and keeps the readings as offsets from its monotonic clock. A step of its own clock then shows at the very next request, with no message.
Refusing events would have been enough; using the peers' time keeps the node in service. The tolerance is a second because errors below it
still reorder a link and an unlink, and a reading may be 250 ms out.

## Readiness

Requiring a control leader, all peers or all local replicas would each let one dead machine stop a rollout. A node is ready if it hears
from anybody, and reaches some leader. Hearing is counted from all messages and not from pings, which would queue behind large appends on a
busy node and make it refuse everything. The price is that a node alone is not ready, so an orchestrator must not start nodes one by one.

## Stopping

A stopping node keeps each open connection until it has answered on it once more, with `Connection: close`. Closing idle ones would be quicker, but races
with the client's next request. The price is that a client with a large pool draws the stop out, to about 8 seconds in our runs.

In simulated time a rolling restart raises the longest wait from 7 ms to 63. Two runs of `RollingRestartBenchmark` on three real nodes had no error in about
200,000 requests each. Their waits settle nothing, since the machine's 32 cores had a load of 35 to 90: the longest write took 207 and 489 ms when calm, and 1.5 and
1.6 s during the restarts. We suspect the new process's cold code, and have not shown it.

To time a rolling restart on real nodes:

```sh
./idgraph test -pl system-tests -am -Dtest=RollingRestartBenchmark -Dsurefire.failIfNoSpecifiedTests=false
```
