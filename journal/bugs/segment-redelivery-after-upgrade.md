# A redelivery after the upgrade from 0.2.0 undid an unlink

- **Found by** a model testing the operator's tools.
- **It showed** with an `ios.id` or an alias's `previousId`, which 0.2.0 left out. Delivered again, the event named a new identifier that joined the two sides.
- **Cause:** the newer fields were read for every event.
- **Fix:** an event dated before its tenant left the first edition, or without a time, lists those fields as `not_read`.
- **Cost:** a first backfill into such a tenant loses those fields too. Events from fast clocks needed [another fix](old-event-dated-after-upgrade.md).
- **Test:** `UpgradedTenantTest`.
