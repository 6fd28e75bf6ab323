# Nodes that were marked again in mid-restore never gathered

- **Found by** a model running the recovery drills, by reading.
- **Cause.** Only nodes of one cluster gather. Those that had taken the plan had a new ID, and the others the old one.
- **Fix.** A new mark keeps the last two seals and their plans. Two nodes also gather if the earlier plan names the other's
  earlier seal. A node that the plan left out stays out, since its directory may be of another history.
- **Rejected.** Going back to the old ID until the new directory arrives only moves the line between the nodes.
- **Left.** Level 1 has no room for them. A third mark in a row without a plan forgets the first.
- **Test.** `UnfinishedRestoreTest.aNodeThatMissedThePlanGathersWithTheOthersWhenAllAreMarkedAgain`, `oneThatThePlanLeftOutDoesNot`.
