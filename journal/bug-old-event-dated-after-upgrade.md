# An old Segment event from a fast clock is read as a new one (open)

- **Found by** the model that fixed the cases around it, by reading its fix.
- **It shows** in a tenant upgraded from 0.2.0. An event that was delivered before the upgrade but is dated after it names, when it comes again, identifiers that 0.2.0 left out.
- **Cause:** only the event's own time is compared with the upgrade.
- **Not fixed:** `receivedAt` would tell an archive's events, but not those that come with a new receipt or none.
- **Test:** `UpgradedTenantTest.anOldEventFromAFastClockNamesOnlyWhatWasReadThen`, expected to fail.
