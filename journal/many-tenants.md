# 100,000 tenants and 1,000 nodes

## The problem

The catalog stopped at 50,000 tenants, and three nodes of 4 GiB could not hold even those. With 40,000 small tenants the heap was full while
the tables were at 17% of their limit, so writes timed out and nothing got 429.

A script started three real nodes with `--memory 4g` on eight cores of a shared machine. 192 clients made empty tenants, each with a key. It then read
idle CPU from `/proc`, holds from `idgraph_loop_holds_seconds`, and the live heap from `jcmd GC.class_histogram`, less the collector's fillers.
Last it killed all three nodes and started them again. Each column is one run.

| | Before, 40,000 tenants | 100,000, after the memory changes | After the planner's and the walks' | After the backlog's |
|---|---|---|---|---|
| Making them | 21 s | 62 s | 32 s | 30 s |
| Heap for each, in bytes | 11,800 to 12,200 | 4,360 to 4,670 | 4,030 to 4,120 | 3,970 to 4,060 |
| Idle CPU of a node | 3.3 to 4.5% of a core | 5 to 12% | 2.4 to 2.9% | 3.1 to 3.5% |
| Longest hold while idle, without the collector | About 11 ms | 55 ms | 6 ms | 4.4 ms |
| Restart | 9.6 s | 40 s | 28 s | 7.1 s |

Idle CPU is the whole process's, in the first half minute after the load. In a profile of it no walk over tenants showed. While the tenants were made, the
longest hold was about 26 ms, apart from the collector.

Two more runs shared overloaded cores, and also deleted eight tenants, which brings on checkpoints. With `--memory 4g` those held the loop for up to 114 ms, and
the restart took 40 s. With `--memory 16g` it took 9 s, but a tenant took 5,200 bytes, since ZGC has no compressed pointers.

The case that began this now ends in 429s. Of 40,000 tenants with 70 customers each, 1.95 million events were saved and the rest refused, and no call timed out.
Nodes of 1 GiB with 20,000 tenants peaked at 580 MiB, where they had passed 1,090.

## A thousand nodes

`simulate large` passed once at full size, on seed 1. The simulator charges every task the same time, so these figures say nothing of the control leader's CPU or its link.

| Stage | Simulated seconds |
|---|---|
| 1,000 nodes form | 59.5 |
| They take 100,000 tenants, each with a key and a link | 13 |
| After the power loss, all but the missing node's 3 groups have leaders | 13.5 |
| That node returns, and its tenants answer | 4.5 |

## What was done

| Cause | Change | Gain |
|---|---|---|
| A tenant has two slices, each with seven record tables and a buffer for prefetching | A table is made at its first write. Until then reads go to one that the loop shares | About 5 KB of 12, by the histograms |
| Its own 128-bit hasher, empty blocklist, placement and so on | Made at first use, or shared | About 2 KB |
| Every home had a sequencer | Beyond 1,024 on a shard, only tenants that are in use or have chores keep one | About 1 KB on the leader |
| The catalog was objects in trees: about 500 bytes for a tenant and its key, twice on a voter | Encoded records in pages that never change, with hash indexes and a cache of decoded ones | About 150 bytes, by count. A copy can be frozen without encoding it |
| Each node encoded the whole catalog on its loop, every 700 ms while it changed | A second file has the changes. The whole is encoded off the loop | Holds of 8 to 17 ms are gone |
| The planner built every tenant's objects on the loop | It runs on another thread, from a frozen copy | Holds of 33 to 183 ms are gone |
| Reports named every tenant every 5 seconds | They name those that could be moved, and give a total for the rest | Holds of 20 to 93 ms at both ends are gone |
| Purges and freeing looked at every tenant | They keep, or are given, the few that matter | Holds of 7 to 30 ms are gone |
| A replay asked every tenant for a backlog after each entry | A count | It was 82% of the loop in a restart |

The memory changes were measured together, and so were the next four. Their single gains are read from the histogram's classes and from the holds by task.

A node now counts 3.5 KB for each home, up to 7 KB more for a tenant with records, and its two top lists by their arrays. A new tenant that gets 429 keeps its name in the catalog, as after any failed `PUT`.

The limits are part of what a log entry does. A tenant that 0.4.0 refused would have been made by a replay, and would have shifted later IDs. So old entries keep their
tags and their limits.

### Zones

A node over 63% full used to shed replicas into a zone that had one already. One tenant's flood thus cost its neighbours their safety. No move for balance or room
gives up a zone now, neither of a replica nor of a tenant. Only a rebuild or a drain may. The price is that the smallest zone bounds the cluster, which `no_room` says.
`RoomTest.theOnlyNodeOfAZoneTakesWhatItHasRoomFor` demanded the old rule, and became `aFullZoneIsListedAndNeverGivenUp`.

## Options not taken

| Option | Why not |
|---|---|
| Plan one cell in each turn | One cell can have all the tenants, and cells are compared with each other. A thread bounds the hold at any size. News that comes meanwhile voids the plan |
| Append changes to a log | A torn end cannot be told from a damaged one, and dropping the last change could bring a revoked key back. A small file that is replaced whole has no such case |
| Keep an idle tenant only as its checkpoint's bytes | Perhaps 600 bytes, and far shorter collections. But a census and the archive's survey would wake them all, and lookups hold references to a replica. It is the next step if nodes must hold more |
| Five voters, or nodes that only do control | Nothing here needed them |

## What went wrong

- The first charge, 3 KB, was a guess made before the first histogram, which showed 12.
- The blocklist's sets were shared until the first entry. `suspected.set(numberToEdit(id))` reads the field before the call replaces it, so it wrote to the shared set, and repair threw for every tenant. It
  landed without the repair tests or any seeds having run. Those tests caught it.
- The first index had buckets that were copied at each write. With 1,000 copies in one JVM each search missed the cache several times, and took a quarter of the run. It is open addressing now.
- `LargeDirectoryTest` failed on a message of 419 KB: the changes of a burst still travelled in one reply. They now go 1,024 at a time.
- The new draws flipped [a test that had passed by luck](bugs/restore-of-two-histories.md).
- The first full simulation nearly ran out of heap after the power loss, since the simulator kept each stopped node through its last call. That field was cleared in the
  running JVM, and the run went on to pass. The run reads it nowhere. The fix in the code has not had a full run of its own.

## What still walks every tenant

| Step | When |
|---|---|
| The archive's survey, on each shard's leader and on the control leader, and its schedule and register | Every 5 seconds and every 25, with an archive set. Not measured at this size |
| The last step of opening a checkpoint, and a new leader's command for each tenant | Each checkpoint and election of a shard |
| A census, and the directory that a token restore passes on in one message | After a loss |
| The collector | A node of 4 GiB has the serial collector. Its young pauses took 100 to 500 ms while tenants were made or loaded, and a full one 1.5 s |
| Tenants that expire identifiers, or are spread | They keep their sequencers when idle, and spread ones are visited five times a second |

The control leader still sends every change to every node: about 10 GB for 100,000 tenants with their keys on 1,000 nodes.
