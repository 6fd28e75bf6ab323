# A restart forgot a gap in `changes`

- **Found by** a model following earlier testers' leads.
- **It showed** as a 200 without a split, where there had been 410.
- **Cause:** the gaps were saved in front of the first block, and the shard had none.
- **Fix:** they are saved alone then.
- **Test:** `HistoryTest.aGapOutlastsACheckpointThoughThereIsNoRecord`.
