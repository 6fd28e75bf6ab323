# A slow clock prunes the newest log

- **Found by** a model testing the fixes for wrong clocks.
- **It showed** when one of two running nodes was ten days slow after a restart. Its quiet shard's last log objects were pruned within hours, and `restore --all` lacked their writes in silence.
- **Cause:** without agreed clocks a leader dated its objects by its own, and pruning goes by those dates. In 0.5.0 a needless snapshot hid the loss.
- **Fix:** while clocks disagree, a leader dates its objects by the fastest that it has read.
- **Failed attempt:** it first archived nothing until they agreed. In 21 of 732 simulated seeds the archive then fell behind for good.
- **Left:** [slow clocks that hear only each other](slow-minority-prunes-log.md).
- **Cost:** a fast clock in such a dispute delays pruning, now also for shards that its node does not lead.
- **Test:** `WrongClocksTest.aSlowClockThatNobodyOutvotesCostsNoSnapshot`.
