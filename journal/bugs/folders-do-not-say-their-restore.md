# Guesses at a folder's origin took drills for production

- **Found by** models testing the second census and the notes of forks.
- **How it showed.** A restored cluster that moved to the archive of a drill from its copies had its tenants set aside. A
  cold drill's deletion ended production's tenant in a cold restore, or was left out of `restore --all --cluster` in silence.
- **Cause.** A cold restore keeps lineages and keys. Which restore a folder came from was guessed from its oldest snapshot,
  which a deleted tenant lacks, and from the order of the notes, which each later restore changed.
- **Fix.** The catalog lists the eras of its cold restores, and each register has that list. The guesses are removed.
  - A folder belongs to the note of a fork that has its last era.
  - `backup set` opens no census for folders that stem from this cluster since its restore. After the first, nor for those
    of a later restore.
  - A census only sets aside a tenant whose deletion may be a drill's, and a restore of it asks for `--yes`.
- **Rejected.** Noting the drill as a rival once the operator consents. If it was a successor, its erasures would be lost.
- **Cost.** Ten bytes for each restore. To recover such a tenant, the drill's folder must be deleted. If the very first
  `backup set` names another restore of the same backup, that counts as a history which may have been lost.
- **Tests.** `LateArchiveTest.movingToTheArchiveOfADrillFromCopiesSetsNothingAside`, and in `OutlivedColdDrillTest`
  `norIfProductionIsChosenWithoutConsent` and `norInAColdRestoreOfProduction`.
