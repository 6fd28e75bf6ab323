# A cell was split and merged for ever

- **Found by** a model testing the control plane.
- **How it showed.** With 17, 8 and 2 nodes in three zones and a wide tenant, the cells changed many times a second, and nothing else
  was planned.
- **Cause.** Rounding gave both nodes of the small zone to one part, and a cell that lacked a zone merged.
- **Fix.** Zones are no reason to merge. Two cells exchange a node instead, which changes no cell's size, and each exchange leaves the
  zones more even.
- **Test.** `CellsTest.aSplitThatLeavesOnePartWithoutASmallZoneIsNotUndone` and `PlanningEndsTest`.
