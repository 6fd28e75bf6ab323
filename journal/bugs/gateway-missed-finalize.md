# A node parsed Segment events by the old rules until its restart

- **Found by** a model testing upgrades. The fifth edition brought it, and no release has it.
- **It showed** a month after `upgrade finalize`: an `identify` was held, and its redelivery after a restart merged two profiles.
- **Cause:** a node learns a tenant's upgrade with its spelling, and never asks for that again. Earlier upgrades had stopped every node.
- **Fix:** at level 2, a node forgets the spelling of a tenant that it knows only from before its upgrade, every 30 seconds.
- **Cost:** one more question for each such tenant.
- **Test:** `EditionUpgradeTest.aNodeThatOnlyTakesEventsLearnsOfTheUpgrade`.
