# Recovery drills on real processes

Model-labelled, by a tester who did not write the code and followed only [the manual](../docs/recovery.md).

## Method

Each cluster had three to six nodes on one busy machine, with whole and spread tenants. One sender for each tenant wrote links, merges and unlinks through random
nodes, about 300 a second, and kept what was acknowledged. After each drill an export had to equal a union-find model at some prefix of that record, no shorter than the
step promises. No position or profile ID could have two meanings across all histories, and no node could exit. In the drills of the control group and of six snapshots, a
revoked key was tried on every node throughout.

## Drills

| Drill | Archive | Outcome |
|---|---|---|
| One disk empty, one a copy, one a snapshot, in turn | Yes | Nothing lost |
| A shard loses two disks; the survivor is current | Yes | Exact prefixes |
| The same; the survivor is 7 seconds behind | Both | Exact prefixes, but [one was shorter than the archive](bugs/uncertain-tail-outranks-archive.md). Fixed, and run again |
| A shard loses all three disks | Both | Back from the archive with `--yes`. Without one, only `--discard` |
| `--gone` at once after a death | Both | The call lists no stall yet, and changes nothing. A named node that returns later catches up |
| Two of three nodes lost; empty ones stand in | Both | Exact prefixes. The revoked key got 401 or 503. A tenant made since is not listed, so the manual now says to restore it |
| Everything lost | Yes | About 2 seconds of writes lost, same IDs, key still revoked |
| All disks moved, four times over, with kills and reboots of each node before the plan, after it and in the census | Both | Nothing lost |
| Saved directories of 0.1.0 to 0.4.0, after a salvage and in mid-recovery | No | Unmarked, they wait and name the command. Marked, every export is the saved one |
| A 0.4.0 cluster killed under load, opened in place and as a cold backup | No | Nothing lost, and keys work |
| One backup restored with clocks right, an hour slow, a day fast, and set back | Yes | No repeat, but eras [followed the clock](bugs/restore-era-not-claimed.md). They now rise |
| Old nodes start before, during and after a restore | No | Refused, and they keep their files. Emptied, they join |
| The same, when they are two of the three founders | No | They go on serving their shards as the old cluster, as the fault model says. The restored one is exact |
| A copy beside its running source, unmarked and then marked | Yes | The source lost nothing and its archive verifies. The copy met the same bug of `tenant recover` |
| A disk lost 0 and 0.4 seconds after the plan | Both | A member's heals by itself. After the heir's, a second mark gave all that was acknowledged |
| Copies taken during growth and spreading, and again during the recoveries | Both | Set aside, then exact prefixes |
| Six snapshots of different ages, started up to 5 seconds apart | Both | Exact prefixes. With the archive, under 14 seconds lost |
| Old snapshots that do not list three newer nodes, which start 20 seconds late | No | With a seed started last, the newer nodes and their tenants are kept |
| Unmarked snapshots of three nodes of six, together and 25 seconds early | No | `forked_history`, and no exit. After marking, the newer tenants have their names, or else `lost-ID` |
| A power loss with a node missing, twice | No | Only its shards wait. After `vouch` nothing is lost |
| An empty and a copied duplicate, while the real nodes restart | No | Nothing lost. The empty one took over an ID, and two shards stalled until the duplicates were stopped |

Another tester ran these on five nodes with two or three loops each, by [a like method](review-machines.md). The archive was on S3, as the mock `moto` serves it.

| Drill | Outcome |
|---|---|
| Three `accept-loss --yes` at once, through different nodes | The same answer from each, and nothing lost |
| Two `tenant recover` at once, for each of nine tenants | Both succeed, or the later finds nothing to do. Exact prefixes |
| In a restore, two `accept-loss` at once, each naming the other's node as gone | One cluster with both nodes, and nothing lost |
| Two `restore --all` at once | Both may fail, and a third run completes it. Exact prefixes. One [could not be followed](bugs/restore-on-a-later-loop.md) |
| Copies of a running cluster, restored with a token | All tenants came back from S3, less the last seconds. A key revoked after the copies stayed refused |
| S3 hangs, which keeps the census open. The nodes are killed and marked again, and `restore --as` begins during the second census | Both end once S3 answers. Exact prefixes. One tenant needed `--yes` |

Not tried: releases before 0.4.0 in place, since unpacked files are copies; a machine of its own for each node.

## The admitted gaps

| Gap | Now |
|---|---|
| A restore's era was not claimed | [Closed](bugs/restore-era-not-claimed.md) |
| The fork screen left open connections alone | The node that sees a fork closes them. `ForkTest.aNodeThatConnectedBeforeTheForkShowedIsKeptOutToo` |
| A node that only a newer directory lists has 5 seconds | No node can know of it, so no wait is long enough. A restore does wait for a listed seed, and the manual now starts one last. A late node's problem no longer advises only emptying it |
| Answers lack the cluster's ID | `GET /v1/cluster` has it. No other answer does: it would stop no write to nodes that were left out |

A sealed node also listed `stalled_shard`, with the advice to start its peers on empty directories. It no longer does.

## Left as it is

- After a recovery from the archive past uncertain entries, the command says that later positions are lost, though the archive may have had them all. The census shows such a home's leapt position.
- By the code, a node that has taken a plan and one that has not no longer gather if both are marked again. Starting them first passes the plan on.

## Tests that the builders deleted or changed

I compared the deleted cases' names with the new ones, and the lists in [one identity](one-identity.md) and [the census](census.md). I did not read every body.
Each harm has a new test or went with its mechanism, with two exceptions.

| Test | Verdict |
|---|---|
| `AcceptedLossTest.aSuccessorThatIsDownDuringARestoreKeepsItsWrites` | It was still expected to fail, and failed only because unmarked copies now wait. It now marks them, keeps its assertion, and passes |
| `NodeIdClaimsTest` | Its successor is weaker: both processes may be turned away for a while. That costs time, and no data |

I changed `ArchiveRecoveryTest.aLongerHistoryInTheArchiveNeverReplacesTheHomesOwnUnasked`: its clocks jump two days, since its rival history must pass the claimed era. Its assertion is the same.
