# A revert gave her email to a claim that was older than her pair

- **Found by** [a second reading](../review-0.6.0-clocks-and-revert.md) of [an earlier fix](revert-holds-freed-claims.md), on three real nodes.
- **It showed** when `Bob Hers` was held because Bob was blocked, the range linked the right pair `Ada Hers`, and Bob was unblocked. Only her pair then held his. The revert retracted it, and repair gave him her email. An unlink in place of the unblock did the same.
- **Cause:** the revert took its claims from the log, and only those held after the retracted pair came. The log lists a pair when it is first held, and not when the reason changes.
- **Fix:** the time of a claim no longer matters. The revert pages through the tenant's held pairs for the older ones, and then reads the log as before, so that it also has those that came meanwhile. Pairs that a block has cut are left out, since an unblock must bring them back.
- **Cost:** two or three calls for each 1,000 held pairs, unless the run has `--free-claims`. With 20,000, the whole command took 3.6 s on two busy cores (one run).
- **Options that lost,** which were not built: asking for each member's held pairs takes a call for each, and a range can have millions. The older log may no longer be kept.
- **Test:** `RevertClaimsTest.andOneThatWasFirstHeldEarlierForAnotherReason`, which fails without the fix.
