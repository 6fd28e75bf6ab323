# A zone's outage left a cell with one of its nodes

- **Found by** a model testing the control plane.
- **How it showed.** After a zone of nine had been gone and come back, two cells had eight and one of its nodes.
- **Cause.** The cell split when the first node returned, and all that were still away stayed in one part. Only a zone that a cell
  lacked entirely was ever evened out.
- **Fix.** A split deals out the absent nodes by zone too. Cells that are uneven all the same exchange nodes (`ZoneSwap`).
- **Cost.** An exchange copies two nodes' data.
- **Test.** `CellsTest.aZoneThatReturnsNodeByNodeIsSharedOutAgain` and `cellsTradeNodesWhenOneIsLeftWithLittleOfAZone`.
