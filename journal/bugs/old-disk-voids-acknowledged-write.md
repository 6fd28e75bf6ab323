# An older disk voids an acknowledged write

- **Found by** a model testing rolled-back disks on real nodes. No release had it.
- **It showed** when A and B acknowledged an erasure, and C had it without its confirmation. A was lost, and B came back on an older copy. The restore dropped the erasure, which it kept if B was empty.
- **Cause:** so that [a voided write would stay void](position-given-twice.md), a reopening that had most of the logs voided unconfirmed entries. An older copy counted as one of them, though it says nothing of what was confirmed later.
- **Fix:** that change is undone. A reopening applies every entry that no doubt in its log has voided.
- **Rejected, by argument:** voiding only an entry that most of the logs reach. B's copy may date from between the entry and its confirmation. B and C then hold what they would if a power loss had come at that moment, and the restart had voided the entry. One history needs it kept, and the other dropped. A copy of A from the same moment would not help.
- **Cost:** a restore can again apply an unacknowledged write that a power loss had voided, even from all disks. `UncertainTailTest.aWriteThatAPowerLossVoidedStaysVoidWhenItsDisksAreRestored` is expected to fail, and `OverwrittenWriteTest` again demands Bob's write after a restore.
- **Test:** `UncertainTailTest.anOlderCopyDoesNotVoidAnAcknowledgedWrite`, with a copy from before the entry and one from before its confirmation. Both failed.
