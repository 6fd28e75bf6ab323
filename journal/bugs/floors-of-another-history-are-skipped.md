# A recovery skipped the erasures of another history

- **Found by** a model testing the second census.
- **How it showed.** An erased person was served by a recovered `lost-ID`, and in one case by the tenant itself.
- **Cause.** It took only floors that changed past the prefix's end. Positions of two histories have no order.
- **Fix.** It takes all floors of the home and of a kept copy's successor. Those that it has already do nothing.
- **Left.** If both histories erased a person and only the other suppressed her, that suppression can be lost.
- **Tests.** `LateArchiveTest.theKeptCopyLacksThoseWhomTheOtherHistoryErased`, and the one after it.
