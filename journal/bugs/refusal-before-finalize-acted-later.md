# An erasure that was refused before `upgrade finalize` acted later

- **Found by** a model testing upgrades.
- **It showed** when the profile was split, and a redelivery erased the person who had kept the shared cookie.
- **Cause:** level 1 cannot remember a refusal.
- **Fix:** an erasure that is dated before the upgrade is refused if its profile has changed since [a cut that left no trace](first-erasure-refused-after-upgrade.md) or has a retracted or cut pair, and so may have been split.
- **Cost:** a first delivery that is as late is refused too, and needs a new `ts` or a confirmation.
- **Still open:** without a `ts`, the redelivery is a new request in every byte. A split by an erasure or expiry before the upgrade leaves no trace.
- **Test:** `LateEventsAfterErasureTest.anErasureThatWasRefusedBeforeTheUpgradeStaysRefusedAfterASplit`.
