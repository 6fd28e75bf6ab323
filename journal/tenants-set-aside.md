# One tenant's bad state stops that tenant

**Problem.** Release 0.2.0 had three ways to stop without a word, or to stop far too much.

- A committed entry that threw stopped all three nodes of its shard, and again at every start. This was read from the code.
- Copies of five running nodes, restored, left a spread tenant answering 503 for ever. `status` and the logs showed nothing.
- An exception inside a future that nobody held wedged a tenant's writes. Error Prone, once asked, found 41 dropped futures in
  `rpc`, `control` and `cluster`.

## An entry that throws

The rules change tables in place, so an exception leaves the tenant half changed. What should the next checkpoint hold?

| Option | Why or why not |
|---|---|
| Skip the entry and go on | The half-made change stays, and replicas that met the bug differently part for good |
| Drop the tenant's state | Loses acknowledged events that a corrected release could have kept. 0.2.0's crash loop at least lost nothing |
| Save the half-changed state | A corrected release could not tell what had been done |
| Stop checkpointing the shard | The shared log then fills the disk for everyone |
| Undo the command | A journal of every write, paid on every event for a case that should never come |
| **Reload the replica, and halt the tenant just before that command** | Chosen |

Checkpoints could already hold a tenant's queue of committed commands, so a halted tenant needs no new format: it is a queue that
does not run. Each start tries the command again. The price is one more load of the shard after each failure, and after each
start while it lasts. Followers reload at once. The leader goes on serving the neighbours from the damaged state, until it loses
office or a checkpoint falls due. That pause was not timed on a large shard.

We designed a command to skip the entry, and left it out. A replica that restarts under a corrected release would run the entry
before it met the skip, and differ from its peers. A bit flipped on one replica would do the same.

`Error`s still stop the node, since running out of memory is no tenant's property. So does a failure while a checkpoint is read.

## Shards that disagree

Our first idea was to act when a slice refuses a write set. But a slice that has gone back is never sent one: the draft waits for
it first. So each spread home's leader asks its slices every 5 seconds whether they are at an epoch that it has delivered or
still owes. That needs no timeout, and cannot mistake a slow slice for a lost one. A former home asks its successor in the same way.

Reads that touched only sound slices used to work. They now fail too, which we preferred to a tenant that half works unnoticed.

## Recovery

Slices keep no old versions, so there is no common moment to go back to.

| Option | Why or why not |
|---|---|
| Gather the pairs that the slices still have, and link them afresh | Works at any size, but gives no prefix of the log. It changes every profile ID, and a slice that lost an unlink would link again |
| Replay the part of the log that is kept | A redelivered link in that part would undo a retraction from before it |
| Have the command line send the log to a new tenant | New positions, IDs and keys, and values would be normalised a second time |
| Reset the tenant in place | Every shard, and every gateway's caches, would have to tell two lives of one tenant apart |
| **Replay the whole log into a stand-in with the same seed, which then takes the name** | Chosen |

The same seed and entries give the same positions, IDs and changes, and a gap in the log says which leap made it. A shared seed also
tells shards which old tenant to free, so the directory stores nothing new. The old tenant leaves an empty replica as its tombstone.

On five local nodes, copied one second apart under load and restored, the tenant was listed 4 seconds after its shards began to reopen.
`idgraph tenant recover` replayed 288,000 events in 3.4 s, the start of the command included, and the profile that we had looked up kept its ID and version.

**The limit.** A shard keeps a million events, so a large or old tenant can only be emptied. Backups of a tenant at one position are the real
answer for those. Release 0.4.0 [copies a whole tenant's records](bugs/old-tenant-cannot-be-recovered.md) instead.

## Lost exceptions

`whenComplete` buries what its callback throws in a new future. If the source failed too, the exception is only attached as
suppressed, which our own exceptions ignore. So watching the end of each chain would not have been enough, and `Futures.whenDone` catches
around the callback itself. Stopping the node, as other tasks on the loop do, would have let one tenant stop three leaders in turn.
The lint is off in modules that use Netty or MicroRaft, which return futures from most calls; we went through those by hand.
