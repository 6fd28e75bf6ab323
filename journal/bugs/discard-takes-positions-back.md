# A discard took positions back

- **Found by** a model testing recovery.
- **How it showed.** A restored tenant lost its whole shard. After `--discard` its positions were 26 billion below
  acknowledged ones.
- **Cause.** A restore claims an era that leads the clock by hours. The discard went by the clock.
- **Fix.** It claims an era in the archive too. If the archive takes no claim, a recovery still passes those that it
  has.
- **A second tester** showed the same after `backup off`, and with a lone snapshot. At level 2 the catalog now has the
  highest claim too, and the discard of a lost home passes it.
- **Cost.** One object in the archive, and a control entry for each restore.
- **Test.** `ColdRestoreTest.aDiscardPassesEveryEraThatWasClaimedInTheArchive` and
  `GrownClusterLossTest.norDoesOneThatWasRestoredFromALoneSnapshot`.
