# A restore before the finalize lacks a later level's last erasures (open)

- **Found by** a model testing erasures on real nodes.
- **It shows** when a finalized cluster is lost within seconds of erasures, so that its archive has them in the log but not yet in the removals. `restore --yes` or `tenant recover --yes` in a cluster at level 1 serves those
  people. The refusal before `--yes` did not speak of erasures, and now does.
- **Cause:** only the fifth edition's rules know whom those erasures took, and a cluster at level 1 must not run them. Its reply also has no place for accepted losses, so `restore --yes` prints none.
- **Rejected, by argument:** running the erasures on the earlier state, where they can take a stranger or act though they were refused. Refusing `--yes`, which would close the way back to 0.5.0 for any tenant that erases often.
- **Tests:** `FirstLevelBackupTest.evenThoseThatOnlyTheLogHas` and `andItsAcceptedLossesAreReported` are expected to fail.
