# A reused node ID that restarted before it had joined never joined

- **Found by** a model testing the operator's tools.
- **It showed** as a ready node that `status` did not list, with no problem and no warning. It had been started empty while the control group had no leader, and then restarted.
- **Cause:** it had saved a peer's directory, in which its ID was retired, and so passed for [the decommissioned disk](retired-node-rejoins.md).
- **Fix:** the `directory` file says whether the disk has yet to join. That ends when a control leader answers and lists the node.
- **Cost:** one byte at the end of the file.
- **Test:** `MembershipTest.alsoIfItRestartsBeforeItHasJoined`, in `control`.
