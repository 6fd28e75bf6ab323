# After a salvage, a rejoin leaves out what a lost block had cut (open)

- **Found by** the developers, by [comparing a salvaged tenant with its twin](salvage-remakes-block.md).
- **How it showed.** The home lost Ann's block, and other shards kept its cuts. The block was sent again after the salvage, and later lifted with a rejoin. Her cookie did not come back, and Bob got it.
- **Cause.** A rejoin takes the pairs that name the identifier's last block. These name the lost one, and a record does not say which of its ends was blocked. What was personal still waits.
- **Failed attempt** (ade63c03). The block list kept each identifier's block before the last, and such a pair counted as due to the first later block of either end. On real nodes 26 of 26 held pairs then came back, against 2 of 22.
  But if a placeholder's lost block was never sent again, a block and rejoin of each of two strangers' identifiers joined them through it, in 19 and 22 of 32 cases, against none before. That is worse, so it was undone.
- **Test,** expected to fail: `SalvagedBlocksTest.aLostBlockThatIsSentAgainCanBeUndoneByARejoin`.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
