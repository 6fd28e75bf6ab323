# Reverted pairs counted towards a hub

- **Found by** a model testing `revert` on real nodes.
- **It showed** when 18 wrong logins of an email were reverted, and one more got it blocked.
- **Cause:** an identifier counts all that it was ever paired with, and a revert sent plain unlinks.
- **Fix:** from the fifth edition, an unlink whose ID is `revert-new-` and a position leaves a pair as if it had never stood. An ID serves where a new op would be refused by older nodes. A count that has reached 31 stays, and so does a browser's contest.
- **Failed attempt:** at first every reverted pair was taken off. The seeded test showed that forgetting a pair which was held before the range clears the way for an introduction.
- **Cost:** such pairs enter the filter of early retractions. After a revert of tens of thousands, most of that tenant's new pairs cost one more lookup in the pair table.
- **Test:** `RevertStoriesTest.revertedPairsCountTowardsAHubOnlyIfTheyComeAgain`, and the comparison with the model.
