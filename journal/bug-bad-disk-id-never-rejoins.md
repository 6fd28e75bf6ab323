# An ID that was decommissioned for a bad first disk does not join again (open)

- **Found by** a model testing the operator's tools on real nodes.
- **It shows** when a new node's disk takes no writes from its first start, and the operator decommissions it and starts the ID on an empty, sound disk. The node is ready, but never listed, and no problem says so. Emptying it once more works.
- **Cause:** the node was retired without ever naming a disk, so `NodeEntry.hadOtherDisk` takes the new disk for the old one, and the join leaves it retired.
- **No fix was tried.** Counting any disk as new would bring back a decommissioned process whose disk has only begun to work, and would change how released entries of the control log replay.
- **Test:** `MembershipTest.anIdWhoseFirstDiskNeverWorkedMayJoinAgain`, in `control`, is expected to fail.
