# After a split, a merged-away ID leaves its survivor

- **Found by** a model comparing the manual with the brief.
- **It showed** when a merge was retracted, and the old ID led to its former owner.
- **Cause:** an ID that was merged away follows the owner that it had.
- **No fix:** it can follow only one piece. Staying with the survivor would give one person's ID to another for good after a wrong merge, which is the leak that a retraction is meant to end.
- **Test:** `IndistinguishableTest.aMergedAwayIdStillLeadsToItsSurvivorAfterASplit`, expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. It is a twin (`retractions.txt`). [The manual](../../docs/concepts.md#what-the-rules-cannot-know) states it as a rule.
