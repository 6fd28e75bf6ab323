# Connections on the loop wait while it waits for a frozen volume

It is what remained of [the directory's save](directory-saved-on-the-loop.md) and [readiness](ready-while-loop-stands.md).

- **Found by** a model that froze a node's volume, and by reading the code.
- **It showed** as lookups and small writes that got no answer until the thaw, on connections that had moved to the loop.
- **Cause:** the loop created, renamed and deleted checkpoints and log segments. Its requests' timers are on the same thread.
- **Fix:** those calls go to the disk's threads, one at a time, since a late rename must never publish a newer draft.
- **Cost:** a new segment or checkpoint takes a few more turns of the loop.
- **Test:** `FailingDiskTest.aFrozenVolumeWouldHoldUpNoLoopAtACheckpointOrANewSegment`.
- **Second fix:** the loop also read history's scratch file, to sift it, serve pages and write checkpoints, and wrote it when 32 writes were waiting.
  Reads now go to a disk thread, one at a time. While 8 MiB wait to be written, tenants' commands wait, and the loop goes on.
- **Its cost:** each block on disk takes a turn of the loop. A node reads 32 pages at once, and 4 of one tenant; the gateway asks again for others.
- **Its test:** `StalledDiskTest`, and `HistoryTest.blocksAreSiftedWithoutAReadOnTheLoop`.
- **Third fix:** the loop read a checkpoint's header when it began to load or send one, which a stalled device blocks though a freeze does not. A disk thread does so now.
  `FailingDiskTest.norWouldAStalledOneWhileACheckpointIsSentAndLoaded` shows it.
- **Still open:** the loop opens that file, since a late open could bring a deleted one back as empty. That waits only if the kernel has forgotten the name.
  It also writes the scratch file itself once 32 MiB are waiting, since nothing else bounds their memory. That takes work that cannot wait: loading a
  checkpoint, or a backlog of 48 MiB of commands. Keeping every connection off the loop would cost small requests [18 to 43%](../http-cost.md) more CPU.
  `LateAnswersTest.aConnectionOnTheLoopKeepsToItsLimitsWhileTheLoopWaitsForADisk` is expected to fail.

Single lookups no longer go to the loop, so [their connections](../lookup-thread.md) keep their limits. Writes, and batches of lookups that must wait, still do not.

## Settled

A replica now takes no chunk of a checkpoint while 8 MiB of history wait for the disk, and no entry once 24 MiB of commands wait too (`StateMachine.awaitsDisk`).
Checkpoints are opened in the queue of renames and deletes, so no open is late. `AwaitingDiskTest` and `CheckpointTest.aMachineThatAwaitsItsDiskIsGivenNeitherChunksNorEntries` show the first.
The scratch file keeps its last resort, for a single step that makes over 24 MiB of history. A starting node still reads its log on the loop, before it is ready.

The test in `LateAnswersTest` stops the loop by hand, so no change to the disk's handling can make it pass. It stays, as `…WhileTheLoopStandsStill`, under [the node with no CPU](k11-late-after-start.md).
