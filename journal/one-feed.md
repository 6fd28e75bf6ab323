# Following many tenants in one call

## Problem

A reader needed one long poll for each tenant. Each poll that woke made a call between nodes and scanned a block of 256 KB for one tenant's records.
At 2,400 tenants and five reads a second, that is 12,000 calls and up to 3 GB of scanning a second.

## Options

These were weighed by arithmetic. Only the last was built here.

| Option | Against |
|---|---|
| Ask each shard again and again who has news, then read those one by one (commit 1659e908) | The reads cost as before, and every question names every idle tenant |
| Keep each reader's list at the shard | State to renew, for each pair of reader and shard |
| **One survey reads for all of a shard's tenants. Waiting names none of them** | A new call still names them all |

## The design

A survey takes up to 1,000 tenants and reads each block once for all of them. It answers only plain cases. A tenant that has moved, leapt, been set aside or fallen behind the blocks is left
to the ordinary read, so those rules are written once.

Each replica notes the last 4,096 tenants that changed, which costs the write path one store. A node has one question open to each shard, "who has changed since this mark?", for all its waiting calls.
A mark that is too old, or another leader's, makes them survey again. The poll of a single tenant keeps its own wait, which follows a home that moves.

`redirects` are written by the rules, since only they know which member an old ID follows. A merge has none, because `from` and `to` say it all.

## Measured

Three nodes on shared cores had 99,999 idle tenants. A call that listed them all took 0.4 to 0.7 s of the nodes' CPU, without their compilers. Waiting 10 seconds added 0.8 s, and waiting 20 added 1.3 s.
A change in one of them ended the wait 32 ms after its acknowledgement.
