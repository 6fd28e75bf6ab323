# Deleting a tenant

## Problem

A shard makes a tenant's replica for any command that names it. A write set, a moving home or a change of policy that is
still on its way when the tenant is deleted would bring part of it back, where nothing would ever free it. And a tenant is
most often deleted when something is wrong with it: it is full, or set aside, or one of its shards is down.

## Keeping late commands out

1. **Ask the directory when applying a command.** Replicas' copies of it differ, so they would not agree.
2. **Create tenants only by a command of their own.** A late copy of that command has the same problem.
3. **A tombstone in the shard's replicated state.** Chosen. A tenant's number is never used again, so the number is all that
   is kept. Recovery used to leave an empty replica for this, which every tick then visited; it now leaves a tombstone too.

The directory had the same fault: a late copy of the request that created a tenant, or a key, would create it again. Each
request already carries the version of its sender's copy, so the leader passes over one that is older than the name's deletion.
Asking for more partitions now names the tenant by number, and so can create nothing.

## Who drops it

The first design had the control leader send `DROP` to every shard until each had confirmed, with the tenant marked as ending
meanwhile. That needs a record of progress for each tenant and shard, and a call from `control` into `cluster`.

Instead each shard's leader compares the tenants that it has with the directory's set of ended numbers, whenever the directory
changes and every 3 seconds besides. Deleting is then one change to the directory. A shard that never had the tenant gets no
tombstone, and if a late command does make the tenant there, the next sweep drops it.

The set is explicit. "Not in the directory" would also match the tenants that a control group lost in an accepted loss, and
their records should not be freed on that evidence.

## Where the next tenant of the name begins

The first design took the old home's last position from its answer to `DROP`. The name could then not be used again until that
shard answered. Positions can instead follow the clock, as they do after a loss: 2^21 for each second, which no tenant outruns.
The gateway still asks the home for 1.5 seconds, in case it has leapt, and adds three days if it gets no answer. Each deletion of a name adds at least a second
to the one before it.

Starting every new tenant high would need no memory of names, but would give positions of 15 digits to tenants that had no
predecessor. So the last 50,000 names are kept, and only past that does everybody start high.

## Freeing the memory in time

A checkpoint that is being written keeps the dropped tenant in memory, and takes a fifth of the loop. A tenant that has just
filled its nodes is likely to have one running. So a checkpoint is given up once over an eighth of it has been dropped. Giving up
for any drop would let a stream of small deletions starve a large shard of checkpoints.

A first test expected the neighbours to write again within 2 seconds of simulated time. It takes just over that, since a replica's
report of its shortage stands for 2 seconds after it has stopped sending them. On three full processes of 768 MiB it took 3.1 seconds,
for one shard and for four, and 15 seconds after the last tenant was deleted each data directory was under 1 MiB.

## A node that skips the deletion

A later run of the promise check killed a leader as its tenant was deleted, and still found one of the tenant's values 90 seconds later. The same step had passed before.
The kept disks showed it in one old log segment of the killed node. Its peers had scrubbed, so it caught up from checkpoints in which the tenant was already
dropped, and never ran the entry that starts a scrub. Its control group had not needed a checkpoint, and held on to the segment. The routine scrub would have
removed it one to two hours later, but the manual promises that the purge starts at once.

A shard that has ever dropped a tenant now scrubs whenever it starts, from its own checkpoint or a fetched one. That costs such a node one set of checkpoints after each restart,
which we have not timed. Storing which deletions a node has scrubbed for would save it, at the price of a format change.

A first test, which only killed the node before the deletion, passed without the fix. It fails once the node keeps up with the control group and misses only its shards' entries.
