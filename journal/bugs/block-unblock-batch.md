# A block and an unblock in one request left strangers merged

- **Found by** a model following other testers' leads.
- **It showed** as five guests in one profile, who were apart if the two events came 3 s apart.
- **Cause:** repair asked whether an end was blocked when it ran, and so retried the cut pairs.
- **Fix:** repair leaves every pair whose reason is `blocked` to a rejoin, a retry or a new link.
- **Test:** `OlderEventsTest.repairRejoinsNothingHoweverSoonTheUnblockFollows`.
