# A lone snapshot brought erased people back, with only a remark

- **Found by** a model that [tried to refute](../review-impossible-faults.md) the list of faults that cannot be fixed.
- **It showed** in a restore from `backup now -o` on a cluster that lacked the tenant. The tenant served at once with everybody who had been erased since, and the command then printed a remark and exited with 0.
- **Why it had stayed:** the snapshot is the same whether or not somebody was erased later. That is true, but the node knows that it cannot know, and every other restore in that position stops.
- **Fix:** such a restore needs `--accept-lost-erasures`, and `--yes` is not enough. One beside the tenant itself needs nothing, since it asks the tenant for its erasures.
- **Cost:** one option in scripts. The option includes `--yes`, so the snapshot is checked before it is loaded, and is read twice.
- **Test:** `OpenRecoveryIssuesTest.aLoneSnapshotBringsNobodyBackUnlessThatIsAccepted`, which failed before. It replaces one that demanded the impossible: that the restore apply the erasure.
