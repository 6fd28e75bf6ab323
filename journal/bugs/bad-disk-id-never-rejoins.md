# An ID that was decommissioned for a bad first disk did not join again

- **Found by** a model testing the operator's tools on real nodes.
- **It showed** when a new node's disk took no writes from its first start, and the operator decommissioned it and started the ID on an empty, sound disk. The node was ready, but never listed, and no problem said so. Emptying it once more worked.
- **Cause:** the node was retired without ever naming a disk, so `NodeEntry.hadOtherDisk` took the new disk for the old one, and the join left it retired.
- **Fix:** such a node is told apart by its process. A heartbeat says whether the process has only ever found its ID retired, and then the leader records `NodeRejoined`. Until then it records no disk for the ID.
  Counting any disk as new would have brought back a decommissioned process whose disk had only begun to work, and changed how released entries of the control log replay.
- **Cost:** a byte in each heartbeat, and a new kind of entry in the control log. A disk that has never saved the `directory` file counts as empty, so the node joins if it is started again on that disk and the disk works.
- **Test:** `MembershipTest.anIdWhoseFirstDiskNeverWorkedMayJoinAgain` and `butNotBecauseThatDiskBeginsToWork`, in `control`, and `CatalogTest.itsRejoiningIsStoredAndCountsOnlyOnce`.
