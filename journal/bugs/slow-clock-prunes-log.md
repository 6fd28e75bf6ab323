# A slow clock prunes the newest log

- **Found by** a model testing the fixes for wrong clocks.
- **It showed** when one of two running nodes was ten days slow after a restart. Its quiet shard's last log objects were pruned within hours, and `restore --all` lacked their writes in silence.
- **Cause:** without agreed clocks a leader dated its objects by its own, and pruning goes by those dates. In 0.5.0 a needless snapshot hid the loss.
- **Fix:** a leader whose clock is in dispute archives nothing until the dispute ends.
- **Left:** slow clocks that hear only each other still misdate objects, as they do [events](minority-of-clocks-expires-cookies.md). Pruning by the snapshots' counts of objects would end that, and was not tried.
- **Cost:** the archive waits for the clocks, which is listed as `backup_behind`.
- **Test:** `WrongClocksTest.aSlowClockThatNobodyOutvotesCostsNoSnapshot`.
