# Connections on the loop wait while it waits for a frozen volume

It is what remained of [the directory's save](bug-directory-saved-on-the-loop.md) and [readiness](bug-ready-while-loop-stands.md).

- **Found by** a model that froze a node's volume, and by reading the code.
- **It showed** as lookups and small writes that got no answer until the thaw, on connections that had moved to the loop.
- **Cause:** the loop created, renamed and deleted checkpoints and log segments. Its requests' timers are on the same thread.
- **Fix:** those calls go to the disk's threads, one at a time, since a late rename must never publish a newer draft.
- **Cost:** a new segment or checkpoint takes a few more turns of the loop.
- **Test:** `FailingDiskTest.aFrozenVolumeWouldHoldUpNoLoopAtACheckpointOrANewSegment`.
- **Still open:** the loop writes history's scratch file when 32 writes are waiting, which is what bounds their memory. It also reads that file, and a checkpoint's header, which a stalled device blocks though a freeze does not. Keeping every connection off the loop would cost small requests [18 to 43%](http-cost.md) more CPU. `LateAnswersTest.aConnectionOnTheLoopKeepsToItsLimitsWhileTheLoopWaitsForADisk` is expected to fail.
