# An erasure that was refused before `upgrade finalize` acted later

- **Found by** a model testing upgrades.
- **It showed** when the profile was split, and a redelivery erased the person who had kept the shared cookie.
- **Cause:** level 1 cannot remember a refusal.
- **Failed attempts:** three versions of a rule that refused an erasure from before the upgrade if its profile may have been split. Each [refused one person's first erasure](first-erasure-refused-after-upgrade.md), so the rule was removed.
- **Still open.** The refusal left nothing in the state, and cannot while nodes of 0.5.0 must have the same state. So the redelivery looks like a first delivery that a split has overtaken, which erases in every edition.
- **Test:** `LateEventsAfterErasureTest.anErasureThatWasRefusedBeforeTheUpgradeStaysRefusedAfterASplit` and the next, expected to fail.
