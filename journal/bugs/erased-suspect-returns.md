# An erased hub was blocked when it came back

**Found** by the simulator, in one of about a thousand seeds: an automatic block was logged while `auto_repair` was off.

**Cause.** An erasure keeps an identifier's entry of the blocklist under its hash, so that a block still holds if the identifier returns. The entry also said that a block was due.
So a cookie that was erased just before its block was blocked at its first new link, with one partner, and under any policy.

**Fix.** The suspicion goes with the pairs that caused it, as in the naive model. `ErasureTest` has the case.
We first looked for a repair that had waited in the queue past the policy's change. Printing who queued the block showed that it was new.
