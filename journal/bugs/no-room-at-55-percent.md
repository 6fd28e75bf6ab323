# `no_room` lasted beside nodes that had room

- **Found by** the promise check, once, with seven nodes 55% full. Its state was not kept, so the cause below is that of a reproduction on paper.
- **It showed** there in 25 of 150 seeds: a node at 66% was listed as nearly full, beside nodes at 46%.
- **Cause:** the problem begins at 63% of a node's memory, but a node below 70% could shed a replica only to one that stayed below 59.5%.
- **Fix:** a node above 63% may fill another up to 63%. The 8 seeds that still list it have no replica that fits within that. None did at 40% or 50%.
- **Test:** `RoomTest.aNearlyFullNodeShedsToOneThatWillBeLessFull`.
