# A write passed a part that had timed out unsent

- **Found by** a model reading [the fix for 429s](pipelined-write-passes-503.md).
- **It showed** with a write key and a short `timeout`. A tenant's part was answered as `retry` before it was sent, and the connection's first pipelined request crossed that answer and was saved.
- **Cause:** only connections that had been seen to pipeline stopped their later writes.
- **Fix:** every connection stops them. One that has not pipelined ends only when a later write is refused and none of that tenant's is under way.
- **Rejected:** ending it at once. In a failover, each new connection would add another late write to the node's memory.
- **Cost:** one more `retry` and a new connection after each such timeout.
- **Tests:** `WriteOrderTest.noWritePassesAPartThatTimedOutUnsent`. It has the middle step of `aWriteWaitsForOneThatHasOutlivedItsTimeout`, which had demanded that a write passes.
