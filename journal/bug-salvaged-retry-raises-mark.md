# A salvage lost a link that was dated before an earlier `retry` (narrowed)

- **Found by** a model testing salvages on real nodes.
- **It showed** when the end of the log had a `retry` of a pair, then its `unlink`, then a new link, and the last two were dated no later than the retry. 305 of 600 such pairs were apart after the salvage. Now none is.
- **Cause:** a salvage repeats a retry as a `release`, since the pair may have lost its hold. A release raises the mark to its time, which a retry does not.
- **Fix:** each pair is released at the mark of its own hold. One that is linked already, or that a shard with the whole log has as retracted, is left alone.
  If neither a link nor a hold is left, the retry's time still stands in for the mark. That guess yields to a later entry which is known to have linked the pair.
- **Attempt on the way:** without that last step, 11 of 60 pairs stayed apart. Their profiles had moved to the shard that went back.
- **What stays:** a guessed mark can be too high for events that come after the salvage. The true one is on no disk, and with a lower guess a link that is sent again could undo a retraction.
- **Cost:** a retry waits for a page of entries that names its pair, so such a log takes more pages.
- **Tests:** `SalvagedRetriesTest`. `andThatPairKeepsItsOwnMarkToo` is expected to fail.
