# A salvage loses a block's cuts if the links are recent too (open)

- **Found by** a model testing [an earlier fix](bug-salvage-loses-block-cuts.md) on real nodes.
- **How it showed.** Three of six nodes went back to a backup, after which a customer had been linked and her email or login blocked. After the salvage, a stranger on her tablet got her login, email or phone: 14 to 109 of 200, in five stories. None did if the story was older than the backup, or nothing was lost. Sending the links again does not help.
- **Cause, by reading.** `Salvage.addStages` makes the blocks before `LogTail`, and `TailEvents.add` does nothing for a block that stands. So the tail's link is held rather than cut, and nothing waits. Or the block cuts a tablet that is still bare, and the tail adds the login afterwards.
  An older record of the pair can also hide the cut, since the stage for cut partners needs `made.lacks`. And `TailHolds.eventFor` retracts an unconfirmed `blocked` hold as perhaps in doubt, which drops its reservation.
- **Fix.** None has been tried. Idea: make a block that the tail has at its place in the tail.
- **Test,** expected to fail, of the first story: `SalvagedBlocksTest.whatABlockCutFromARecentCustomerStillWaits`.
