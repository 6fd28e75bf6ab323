# A busy tenant cannot be exported

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model testing the limits.
- **It showed** as "read too slowly" in six of six exports, at 13,000 to 19,000 links a second.
- **Cause,** as read: an export may put aside 64 MiB of changed profiles, whatever the tenant's size.
- **Proposed:** put them aside in the scratch file.
- **Test:** `BusyExportTest`, which is expected to fail.
