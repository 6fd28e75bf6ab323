# Redelivered values counted as purged

- **Found by** a model testing erasure and deletion.
- **It showed** in two ways. A link that came again before its erasure's purge was in every checkpoint when `purged_to` passed. An erasure or unlink that came again as a `duplicate` was never purged.
- **Cause:** the log keeps an event whatever its outcome. The rules answered duplicates before they noted the mention, and `purged_to` ignored mentions that awaited their purge.
- **Fix:** the fifth edition notes each redelivery with the erasure whose values it has, in at most 256 steps (`Redeliveries`). `purged_to` and `archive_purged_to` stop before the first erasure that has come again since the last purge.
- **Rejected:** purging through the newest mention at once would drop a week of log early, and `revert` with it. One mark for all erasures would hold the field at 0 in any busy tenant. Replacing values by fingerprints before they are logged would need no wait, but the leader does not know then whether a value counts, and an operation is remembered by a hash of its values.
- **Cost:** both fields can fall. A source that resends an erased person more often than `purge_after_hours` holds them below her erasure, and so below all later ones. A suppressed person's new links are exempt, or nobody who suppresses would see a purge end. Under the fourth edition nothing changes.
- **Test:** `PurgedToTest.redeliveriesNeverLeaveValuesBehindIt` and `aDuplicateIsPurgedInItsTurn`, and `RedeliveriesTest`.
