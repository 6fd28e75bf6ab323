# The lease on keys

## The problem

A node took keys from its own copy of the catalog for as long as it heard from any peer. Two nodes that were cut off
together therefore took a revoked key, and went by an old quota, for ever. `keys revoke` named them, but the remedy was
to find and stop them. `RevocationTest.twoNodesThatAreCutOffTogetherTakeNoRevokedKey` showed it.

## The design

From level 3 each loop takes keys only if its copy was confirmed as current within the last 25 seconds, counted from
when it asked, by the clock that counts suspends. All ways of taking a key meet in `LocalAdministration.cachedKey` and
`key`, which connections' caches, the lookup thread, polls and exports already asked each time. The check there shares
the one reading of the clock that they made.

| Who confirms | When | Why it is right |
|---|---|---|
| The control leader, by `REFRESH` | Once the lease is 5 seconds old | It passes a read barrier first |
| A majority of all nodes, by `CONFIRM` | Each second in which the leader has not answered | Their answers bring their news, and any majority has a node that confirmed a revocation, if half of the nodes did |
| Any peer, with what is left of its own lease | In the same answer | Its copy was current then, and the caller's is now at least as new |

A node's other loops ask its first loop before the leader, so the leader gets 200 calls a second from 1,000 nodes,
however many loops they have. Beyond 32 nodes only about four ask everyone in a round. The others ask four random peers,
and get the lease by gossip. That is at most 8 calls a second for each node, also on a side that never gets one.

A new disk has no vote, since it may stand in for one that had confirmed a revocation. A copy that has forked takes no
confirmation, since it took no update.

## What a revocation may claim

These two histories are the same to 997 of 1,000 nodes. In one, the control group's three nodes have died. In the other,
they are cut off and have committed a revocation. The first must serve, so the second takes the key. A lease therefore
bounds only those who are cut off with at most half of the nodes that they know.

So `keys revoke` still succeeds only when every node has confirmed, and otherwise names the rest. It does not work out
from their number that they will stop, since the cluster may have grown after the cut, and they count by the members
that they last knew. A quota change names them too, and waits for them as long.

## Options that lost

These were reasoned through, not built.

- **A lease from heartbeats alone** is the smallest change. But three nodes could then stop a thousand. A heartbeat
  passes no barrier, so a deposed leader that wakes would confirm a catalog of any age. And heartbeats stretch to 2 ms for
  each loop, which passes 25 seconds at 12,500 loops.
- **Every node asks a majority itself.** At 1,000 nodes that is 1,000 calls from each, every 6 seconds, and a connection
  between every pair.
- **A fixed sample of peers** bounds the calls, but two samples need not meet, so a minority could confirm itself.
- **Committing a revocation only with a majority of all nodes** would make a refused revocation honest, but leave the key
  working everywhere just when an operator needs it gone.

## Measured

- On simulated time, with 20 of 60 nodes dead, the control group among them, every other node took keys throughout.
- Five real nodes shared three cores with 120 writers of 2,000 new links a call, two backfills and a build. A write in
  seven got 503 after two nodes of the control group were killed. All 357 calls with a tenant's key got 200, over 40
  seconds with that group and 65 without.
- On real nodes of two loops, two of five that were cut off together answered 503 after 25 seconds, on eight routes.

## What went wrong

A node took the lease to be off until its first tick, so a key that waited for the first heartbeat got 503. Five seeded
tests failed once the new calls had shifted their schedules. Each had relied on a race going one way, and now arranges it.
