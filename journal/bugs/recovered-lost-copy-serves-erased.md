# A recovered `lost-ID` served erased people

- **Found by** a model testing recovery.
- **How it showed.** `status` advised recovering the copy that a recovery had kept. It then served a person whose
  erasure was archived.
- **Cause.** The copy has a new name and lineage, so no removals were found for it. It had lost no position, so none
  were looked for.
- **Fix.** Its recovery always applies the removals of its forebears, from the archive and from the tenant that took its
  name. The census of a cold restore also sets aside nameless records that lack archived removals.
- **Cost.** Such a copy cannot give erased people back, and its recovery needs the successor's home.
- **Test.** `ColdRestoreTest.aKeptCopyComesBackWithoutThoseErasedInTheArchive` and the test after it.
