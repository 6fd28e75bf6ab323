# After a salvage, a rejoin left out what a lost block had cut

- **Found by** the developers, by [comparing a salvaged tenant with its twin](bug-salvage-remakes-block.md).
- **How it showed.** The home lost Ann's block, and other shards kept its cuts. The block was sent again after the salvage, and later lifted with a rejoin. Her cookie did not come back, and Bob got it.
- **Cause.** A rejoin takes the pairs that name the identifier's last block. These name the lost one, and a record does not say which of its ends was blocked.
- **Fix.** The block list keeps the position of each identifier's block before the last. So `held` can tell that neither end had the block which a pair names. It shows the pair as due to the first later block of either end, which would have cut it had the lost one never come.
  Counting it as due to any later block would bring back what an operator had left apart by an `unblock` without a rejoin.
- **Limits.** If the lost block is not sent again, the other end's rejoin tries the pair, under all the limits. A piece that has its own login or email may stay `shared`, since its version is the lost block's.
  A cut whose record is lost too, and which only an end lists, can still [become a retraction](../docs/operations.md#salvage).
  A second salvage between the repeat and its rejoin forgets which block came first, and the pairs then need a `retry`.
- **Cost.** Eight bytes of memory for each listed identifier, and a field in 0.4.0's stored block list. `held` asks the home once more if a pair names a block between the identifier's last two.
- **Tests.** `LastBlocksTest`, and in `SalvagedBlocksTest`, `aLostBlockThatIsSentAgainCanBeUndoneByARejoin` and the four after it.
