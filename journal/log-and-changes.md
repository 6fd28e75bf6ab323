# Where a tenant's log and changes are kept

This was the design up to 0.2.0. [history-files.md](history-files.md) has what replaced it.

## Problem

`log` must keep each shard's newest million events, on whichever replica leads. At about 60 bytes an event, and as much
again for changes in a backfill, that is 120 MB a replica. Four shards would add 24 bytes to each of 20 million
identifiers, against a budget of 100 for everything.

## Options

1. **Read them back from the Raft log.** Free to write, but a replica rebuilt from a checkpoint has no older entries,
   and the Raft log has no positions, statuses or changes.
2. **Keep them in memory, as part of the state.** Simple, and over budget.
3. **Durable history files beside the checkpoints.** Their own sync, recovery and transfer logic.
4. **Part of the state, but swapped to a scratch file.**

These were weighed by arithmetic; only the last was built.

## Choice

The scratch file. It is never synced and is thrown away at start, because a checkpoint holds the same records and the
Raft log rebuilds the rest. So it needs no recovery code, and costs page cache in place of resident memory. Slots are
reused, so the file stops growing once the limit is reached.

The price is that each checkpoint writes the history again.

When a home moves, its history stays behind and the new home points readers to it. Copying it would have made the
pause in writes as long as the transfer of 120 MB.
