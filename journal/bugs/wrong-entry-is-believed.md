# A replica believed a wrong entry from its leader

- **Found by** the developers' fuzz tests.
- **It showed** as a follower that answered with another identifier than its leader, after one bit of an entry was flipped before it was sent. This takes bad memory.
- **Cause:** an entry had no checksum from its proposal to its application.
- **Fix:** it gets one when it is proposed. A follower drops an entry that fails it, and is sent it again. A node that finds its own copy in memory damaged stops, and reads its disk at the next start.
- **Cost:** 4 bytes for each entry in a message, and a CRC each time that one is sent, stored or applied.
- **Tests:** `WrongEntryTest.aFollowerThatWasSentAFlippedBitDoesNotAnswerFromIt`, `GroupLogTest.anEntryThatIsDamagedInMemoryIsNeitherSentNorApplied`.
- **Still open** for a bit that flips before the proposal, or in the tables. Each further checksum only moves that point: requests are parsed and records are made in memory that nothing checks. Closing it takes replicas that each do that work and vote on every answer. `WrongEntryTest.aBitThatFlipsBeforeTheProposalIsNotSaved` is expected to fail.
- **In 0.5.0** replicas [compare their tables](../replica-digests.md), so a flip there is found and mended. The rest is in the fault model, for the reason above, and its test stays as the proof.
