# The way back after `upgrade finalize` served no tenant

- **Found by** a model testing upgrades.
- **It showed** when 0.5.0 started on copies from before the finalize. Its census waited for ever for an archive that it cannot read. `backup off` ended that, and brought an erased person back.
- **Cause:** level 2 writes the archive in new formats, and the manual's step left that out.
- **Failed attempt:** a new step in the manual, which restored with the new release first. A model that followed it found every tenant set aside, since the archive is ahead by the upgrade's own entry, and a
  cluster at level 1 recovers no tenant of the fifth edition. The step is gone again.
- **Rejected:** keeping the old register beside the new. 0.5.0 would then skip the chained removals in silence.
- **Open.** A recovery at level 1 could end before the upgrade's entry, and apply the later removals. That is untried.
- **Test:** `FirstLevelBackupTest.itsTenantsCanServeAtTheFirstLevelSoThatTheOlderReleaseCanReturn`, which is expected to fail.
