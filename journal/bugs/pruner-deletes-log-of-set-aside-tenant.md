# Pruning deleted the only copy of a set-aside tenant's events

- **Found by** a model testing the fixes to backups.
- **It showed** when a home had gone back to exactly its snapshot's position, and stayed set aside past `--keep`.
- **Cause:** the pruner took that snapshot for one that nothing had followed.
- **Fix:** it believes no home with an unsound verdict, and waits while a census is open.
- **Cost:** that wait.
- **Test:** `PurgedToTest.itKeepsItsLogThoughItsHomeIsBackAtItsSnapshot`.
