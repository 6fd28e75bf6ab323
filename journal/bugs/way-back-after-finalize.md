# The way back after `upgrade finalize` served no tenant

- **Found by** a model testing upgrades.
- **It showed** when 0.5.0 started on copies from before the finalize. Its census waited for ever for an archive that it cannot read. `backup off` ended that, and brought an erased person back.
- **Cause:** level 2 writes the archive in new formats, and the manual's step left that out.
- **Failed attempt:** a new step in the manual, which restored with the new release first. A model that followed it found every tenant set aside, since the archive is ahead by the upgrade's own entry, and a
  cluster at level 1 recovers no tenant of the fifth edition.
- **Rejected:** keeping the old register beside the new. 0.5.0 would then skip the chained removals in silence.
- **Fix:** a recovery at level 1 takes the newest snapshot that it can load, ends the log before the upgrade's entry, and applies the later removals. It needs `--yes`, and says that a finalize would bring the rest. With that the failed step works, and is in the manual again.
- **Cost:** at level 1 a recovery reads its archived log twice. The way back leads through the new release and a new URL. Nodes of 0.5.0 that start on the copies at once still wait in their census, and serve nothing.
- **A second tester** showed that `restore` needed `--to` for a tenant made after the copies. With `--yes` it now finds that position itself, and passes over later snapshots. See `aTenantThatWasMadeAfterTheCopiesIsRestoredUpToTheUpgrade` and the test after it.
- **Test:** `BackupBeforeFinalizeTest.itsTenantsCanServeAtTheOlderLevelSoThatTheOlderReleaseCanReturn`, and with real 0.5.0 nodes `RollingUpgradeTest.copiesFromBeforeTheFinalizeTakeAClusterBackWithItsLaterErasures`.
