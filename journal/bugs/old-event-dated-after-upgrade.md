# An old Segment event from a fast clock was read as a new one

- **Found by** the model that fixed the cases around it, by reading its fix.
- **It showed** in a tenant upgraded from 0.2.0. An event that was delivered before the upgrade but is dated after it named, when it came again, identifiers that 0.2.0 left out. Those could get round an unlink.
- **Cause:** the event's time was compared with the upgrade as if no clock were fast.
- **Fix:** 0.2.0 refused a time over 24 hours ahead, so the line lies that long after the upgrade. `receivedAt` would not have told events that come with a new receipt or none.
- **Cost:** such a tenant reads `previousId` and external IDs such as `ios.id` from a day after its upgrade.
- **Test:** `UpgradedTenantTest`.
