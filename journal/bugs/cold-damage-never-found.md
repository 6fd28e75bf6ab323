# Damage in the files of old changes is found only by a reader

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model testing disk faults.
- **It showed** as a bad sector that was unnoticed after 300 seconds. In a checkpoint it was mended in 26.
- **Cause,** as read: the background check lists only the log and checkpoints.
- **Proposed:** read the cold runs slowly too.
- **Test:** `ColdHistoryTest.damageIsMendedBeforeTheOtherCopiesGetTheirs`, which is expected to fail.
