# A replica believes a wrong entry from its leader

- **Found by** the developers' fuzz tests.
- **It showed** as a follower that answered with another identifier than its leader, after one bit of an entry was flipped before it was sent. This takes a bug or bad memory.
- **Cause:** an entry has no checksum from its proposal to its application, and replicas never compare their state.
- **Open, with no fix tried:** such a checksum changes the protocol, and would not cover records that were wrong when they were made.
- **Test:** `WrongEntryTest.aFollowerThatWasSentAFlippedBitDoesNotAnswerFromIt`, expected to fail.
