# The model ignored the date of a restored suppression

- **Found by** the simulator, in 3 of 750 seeds.
- **It showed** as a restored copy that called an `unsuppress` stale, where the model applied it.
- **Cause:** the model. In each trace the copy's log has a suppression with a later time than the `unsuppress`, so `stale` is right. [A restore carries that
  time](restore-forgot-date-of-suppression.md), but the model still took every erasure of a restore for undated.
- **Wrong guess:** that the restore applied its floors out of order. It does suppress, lift and suppress again before the copy opens, and ends right.
- **Fix:** the model dates those entries. It would now fail a product that forgot the time, which it passed before.
- **Test:** seeds 9100070, 9100172 and 9100206 at 39f89e82.
