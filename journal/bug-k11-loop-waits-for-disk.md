# Connections on the loop wait while it waits for a frozen volume

**Open.** It is what remains of [the directory's save](bug-directory-saved-on-the-loop.md) and [readiness](bug-ready-while-loop-stands.md).

- **Found by** a model that froze a node's volume. The calls below were found by reading the code, and not set off on real nodes.
- **It shows** as lookups and small writes that get no answer until the thaw, on connections that have moved to the loop.
- **Cause:** the loop still creates, renames and deletes checkpoints and log segments, and writes history's scratch file when 32 writes are waiting. A busy node reaches one of those during a freeze. Its requests' timers are on the same thread.
- **Two fixes are left to try.** Those calls could go to the disk's threads, one at a time, since a late rename must never publish a newer draft. Or no connection moves to the loop, which costs small requests [18 to 43%](http-cost.md) more CPU.
- **Test:** `LateAnswersTest.aConnectionOnTheLoopKeepsToItsLimitsWhileTheLoopWaitsForADisk`, expected to fail.
