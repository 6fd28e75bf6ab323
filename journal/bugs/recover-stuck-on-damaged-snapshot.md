# A damaged snapshot stopped a recovery for good

- **Found by** a model testing recovery.
- **How it showed.** The newer of two snapshots had a damaged bit. `tenant recover` failed with and without `--yes`.
- **Cause.** It tried only the newest, and read its parts only after it had chosen.
- **Fix.** It uses the newest sound snapshot, and needs `--yes` only if the log from there falls short.
- **Cost.** The snapshot is read twice.
- **Test.** `ColdRestoreTest.anOlderSnapshotStandsInForADamagedOne`.
