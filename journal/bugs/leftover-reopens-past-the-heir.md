# `accept-loss` reopened a shard beside a restore's heir

- **Found by** drill 9600360.
- **How it showed.** After a cold restore from disks of two moments, the census waited for one shard for ever, and no stall
  was listed. The shard had also been reopened from its older copy.
- **Cause.** The heir answers no roll call while it writes its checkpoint. A former member, whose log did not name the
  heir, heard the two others and took itself for the best copy. It listed a loss with nobody absent, and the operator
  accepted that. The other two then followed the heir, whose generation was barred.
- **Fix.** If the directory has a later generation than any log that has answered, all its voters count as absent until
  they answer. Nor does `accept-loss` list a second stall for a shard that is reopening.
- **Cost.** Such a voter must be named with `--gone` if it is dead.
- **Tests.** `RosterTest.aLeftoverDoesNotReopenPastTheSilentHeirOfALaterGeneration`, and `SilentHeirTest`.
