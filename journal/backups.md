# Backups

## Problem

The only backup was a copy of a stopped cluster. An export has the profiles, but not the marks, retractions, blocks, floors or IDs, so a
tenant made from one would take a redelivered link back.

## What goes in the file

| Option | Why not |
|---|---|
| The log, replayed | It is not kept whole, and has what erasures removed |
| A format of its own, with a kind of line for each thing that the rules remember | It would be readable, and independent of releases. But each new rule would need a line, and one that was left out would fail in silence |
| **A checkpoint's own records** | Chosen |

Erasure and expiry were being built at the same time. They added a table, a chunk of the home and one kind of mutation, and only the last
needed a line here, since it belongs to every slice. A restore refuses a kind that it does not know. The price is that a backup carries the
tenant's seed, and that later releases must read its records, as they must a checkpoint's anyway.

The lookup table is left out. It can be filled again, and a tenant that is restored onto one shard must not have one.

## One position

An export already pins every slice between two epochs, and a checkpoint's scan already shows one moment while writes go on. A backup is the
first with the second's pages.

A pin lives in one node's memory. To survive that node, a second replica would have to be pinned too and never read, and so would gather a
copy of every record that changes. Its pages would not be the same either, since their order depends on the writes meanwhile, so the slice
would begin again all the same. The client begins the whole backup again instead. That suits a backup of minutes; one of hours, on hundreds of
nodes, would need more.

## Restoring

| Option | Why not |
|---|---|
| Onto one shard, then spread by moves | The tenant must fit one node, and every record is written three times |
| As epochs through the home | Every byte passes the home's log as well |
| One long upload | A gateway's death loses it all, and bodies are held whole |
| **A call for each frame, sent straight to the slices** | Chosen |

The gateway stands in for a home. It sends the home's state as a moving home, and each frame as one write set to every slice, so both are
already taken once and in order. It keeps nothing: the client holds a ticket with the shards, and any node takes the next frame.

## What the simulator found

Every fifth seed backs up, restores and deletes throughout its faults. The first 500 such seeds found these, none of which the direct tests had:

- The home took office with its last frame, before the records came. A shard that reopened after a loss then gave it an epoch, after which the
  own slice took the remaining frames for repeats. It now stays "arriving" until the end.
- A home whose node had not heard that the restore was over asked for partitions under the hidden name, which made a second tenant of
  that name. Copies of the directory then disagreed, but only after one was loaded from disk. I first blamed late requests from paused nodes.
- Deleting and backing up failed while the clocks disagreed, though neither needs the time. A restore does, and waits.
- A tenant deleted while its home was silent had leapt past where its successor then began. Such a deletion now leaves a margin of three days.

## New positions and IDs

They leap by the clock, as after a loss. Ranges drawn at random would keep two live restores apart in any two clusters, but a position
must also be above all earlier ones, for a mirror to get 410. Within one cluster the directory spaces the restores of one seed apart.

It first spaced them from the tenants of that seed that still existed. Restore twice, delete the second and restore again, and the third began
at the very position and ID of the second. The directory now keeps one mark for each seed, among the deleted names. A restore also began
only two seconds of the clock past a source that had just leapt, which is 65,536 IDs. It now leaves the same gap as between restores.

Two restores of one file in two clusters within the same second still give out the same IDs. An ID is a counter below 2^46, and the clock
needs half of that, so no bits are left for the cluster. Closing this needs another spelling for the IDs after each restore, which every
gateway would have to learn. That is not built, and the manual says how far apart to restore.

## Erased values

A backup copies records, and a held pair spells its erased end until it is tidied. So one that began just after an erasure had the value, and
the restored tenant, whose list of erasures was empty, never purged it.

| Option | Verdict |
|---|---|
| Leave such pairs out while reading | Each end would have to be looked up in another slice, and the partner's record written again |
| Wait until nothing is owed, as a purge does | Expiry owes sweeps too. A large tenant with daily erasures might never get a backup |
| Wait for the queued pairs up to the last erasure | Chosen. It is bounded, and later erasures do not prolong it |

Pairs that only a sweep finds can still be in a backup, so a restored tenant that has ever erased counts its restore as one more erasure to purge.

## Speed

20 million identifiers on 8 shards and four 2-core VMs, under 20,000 events a second. The file is 1.25 GB. Each row is one run, on the same machines
but of builds 20 minutes apart.

| Pages of 64 KiB asked at once | Time | Writes' p50, p99 before and after | Meanwhile |
|---|---|---|---|
| 1 | 111 s | 39-42, 86-92 ms | 43, 92 ms |
| All 8 | 30 s | 23-26, 57-66 ms | 42, 77 ms |

The ceiling is the read meter's fifth of each leader's loop. One page at a time waits for the network instead, and costs the writes nothing that
shows. That is the goal, so it stays, with one more page at once for every 8 slices. Only the figures for 8 slices are measured.

The size of the tables overstated the file by a third, so the guess behind the progress is three quarters of it.
