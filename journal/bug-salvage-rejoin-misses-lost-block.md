# After a salvage, a rejoin leaves out what a lost block had cut (open)

- **Found by** the developers, by [comparing a salvaged tenant with its twin](bug-salvage-remakes-block.md).
- **How it showed.** The home lost Ann's block, and other shards kept its cuts. The block was sent again after the salvage, and later lifted with a rejoin. Her cookie did not come back, and Bob got it.
- **Cause.** A rejoin takes the pairs that name the identifier's last block. These name the lost one, and a record does not say which of its ends was blocked. What was personal still waits.
- **Fix.** None has been tried. Idea: count such a pair as due to the next block of either end. A rejoin of the wrong end would then try it too.
- **Test,** expected to fail: `SalvagedBlocksTest.aLostBlockThatIsSentAgainCanBeUndoneByARejoin`.
