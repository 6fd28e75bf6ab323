# A recovery from the archive halves an erasure (open)

- **Found by** a model testing recovery.
- **How it showed.** She was erased between a cold restore and `backup set`. After the recovery, an email that only the
  archive had linked to her still resolved.
- **Cause.** A floor erases only its own identifier, since the profiles of two histories may differ.
- **Fix.** None has been tried. The forked home's erasures would have to be replayed from its log, with their terms.
- **Test.** `LateArchiveTest.anErasureSinceTheRestoreTakesWhatOnlyTheArchiveHasOfHer` is expected to fail.
