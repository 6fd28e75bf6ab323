# A salvage loses a block's cuts if the links are recent too

- **Found by** a model testing [an earlier fix](salvage-loses-block-cuts.md) on real nodes.
- **How it showed.** Three of six nodes went back to a backup, after which a customer had been linked and her email or login blocked. After the salvage, a stranger on her tablet got her login, email or phone: 14 to 109 of 200, in five stories. None did if the story was older than the backup, or nothing was lost. Sending the links again does not help.
- **Cause.** The blocks were made before the log's end was run. So its link was held rather than cut, and nothing waited. Or the block cut a tablet that was still bare, and the login came afterwards.
  A hold that may have been in doubt was also retracted, which dropped its reservation.
- **Fix,** by [stating holds and blocks](salvage-remakes-block.md). A link that a later block has cut is never made, but stated as that cut. A hold comes back as its outcome says.
- **Tests.** `SalvagedBlocksTest.whatABlockCutFromARecentCustomerStillWaits` and `SalvagedHouseholdsTest`.
