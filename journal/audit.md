# The audit

## The problem

In a trial of 0.5.1, the purge after an erasure dropped the log entry that said which key had erased. Exports, access requests,
revocations and a tenant's deletion left no record at all.

## Where entries live

Only the last was built.

| Place | Verdict |
|---|---|
| The tenant's log | Purges, restores and a deletion take it. A stalled shard could not record its own recovery |
| The control group | A thousand erasures a second would pass three nodes and reach every node's catalog. `accept-loss` runs when it has no leader |
| A shard of its own | It stalls with the others, and is ordered, which nobody needs |
| Files on two nodes | Needs no quorum and no leader. A search must ask every node, and so must a repair |

## Decisions

- **A line is a whole entry.** The outcome is the same entry again, so lines merge in any order and any number of times. Retries, hedges
  and a leaving node's handover then need no bookkeeping. The cost is four lines of about 190 bytes for a call.
- **A file is named by its entries' day,** and not by when it was written. Outcomes and handed-on copies then lie beside their entries, and age
  is in the name. A node learns each file's times when it first searches it, so there is no index to keep.
- **Three kinds have a share each.** The first plan had two, but a `read` key that asks for the log in a loop would have pushed out the erasures.
- **A call waits a second at most,** or a quarter of its timeout. A slow peer is hedged after 100 ms, and shunned for 10 seconds. After a failed attempt
  calls wait for only one node, until two work again.
- **A forbidden call names a tenant only if that exists.** Otherwise a path could put a person's name into the audit.
- **A heartbeat says whether its node holds entries.** A problem that a draining node reports would come too late for one without replicas, which
  is retired in the next plan. A node without entries sends what it did before, and sets no timer.
- **Links pay** one test of an empty list for each request. That was not measured.

## Measured

Three nodes and the driver shared two cores of a busy machine. Each is one run.

| | |
|---|---|
| One link, and one unlink: median | 2.0 to 4.7 ms, and 7.6 to 7.9 |
| 1,000 of each | 44 ms, and 89. Most of that is the unlinks' own work, since the audit's is the same as for one |
| 500 requests with an unlink for each of 200 tenants | 28 seconds, and 72 MB on all nodes |
| Listing 1,231 entries, and 101,431 | 0.3 seconds, and 7.3 to 8.5. The command takes 10 |
| One tenant's 501 among those | 0.55 seconds |

Six senders then erased through three nodes, while one was killed, one was paused, and two were killed together. Of 5,887 calls, 4,186 were
acknowledged. Each of those was `ok` in the audit, every erasure in the log had an entry, and no `ok` lacked its erasure. Five were `unknown`.
The node with 36 MB of entries was decommissioned in 5 seconds, and the node with their other copies was killed. Only one `unknown` was missing then,
of a call that had not acted.

## Replacing a lost copy

At first, losing both nodes of an entry lost it, however far apart in time. Nobody records where a line's other copy is, because
hedges and handovers put it anywhere. The first three options were reasoned through, and not built.

| Option | Verdict |
|---|---|
| Each survivor hands on all its files, as a leaving node does | The audit doubles at each loss, and its size limit then pushes out old entries |
| Copy the lines whose `node` is the dead one | That misses the lines for which it was the partner, and those handed on to it |
| Record both holders in the line | The second is known only after the first has synced |
| Ask the others which of a file's lines they have | Chosen. It keeps no state, so the same pass also mends a damaged line, an old disk, and a gap that a restart has forgotten |

A question has 8 bytes for each line, and goes first to the nodes that last had some. Only a line that is alone costs a question to
every node. A silent node is waited for until it counts as lost, so a rolling restart copies nothing. A node that has filled its share
answers with its oldest time, and nothing older is copied. In the tests, three survivors of five end with exactly the bytes that the five had.
On four real nodes with `--rebuild-after 10`, a kill left 40 of 84 lines alone. 45 seconds later each had exactly two copies.

## A Raft group, weighed again

Testers lost the audit in three ways, all in this store's own repair. A Raft group would bring its repair, its handover and its `recovering` for nothing,
and end about 700 lines. It was reasoned through again, and not built:

- Entries must be written while a majority is missing, since `vouch` and `accept-loss` are among the calls that matter most. A group would need these files as its buffer anyway.
- A group's state is copied whole into each checkpoint, and the audit has up to a gigabyte that never changes. Log shippers follow the present files.
- The files of 0.6.0 would need a migration during a rolling upgrade.

So the store lost one of its two ways of copying instead, and gained the one thing that the group would have had: a node that has lost lines is not up until they are back.

## What is left

- The archive has no entries.
- A page reads whole files of 4 MiB, so a full listing parses each line about ten times.

**Tests:** `AuditTest` on simulated nodes, and `AuditCallsTest`.
