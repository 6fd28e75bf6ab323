# A recovery needed a snapshot of the tenant's own

- **Found by** a developer, by reading.
- **How it showed.** `tenant recover` refused a young tenant whose whole log was archived, and a restored one before its
  first snapshot. `restore` could help only under another name.
- **Cause.** It had its own notion of what a log is replayed on.
- **Fix.** It uses a restore's `Base`, which may be the tenant's birth. If no prefix is left, it offers the last state of
  the tenant that this one was restored from. That needs `--yes`, since nothing says where the two parted.
- **Test.** `RecoveryWithoutSnapshotTest`.
