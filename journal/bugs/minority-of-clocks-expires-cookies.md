# A minority of fast clocks expires today's cookies

- **Found by** two models, one checking a record of requests against the promises, and one testing erasure and expiry.
- **It showed** when two of five clocks were 200 days fast, and their nodes started first. All cookies on their shards expired, and the horizon then lay in the future. Three of seven did the same with all nodes up, and so did one zone of three while another was late.
- **Cause:** a node's "majority" was among itself and the at most four peers that it had read since its start. A sweep sets a horizon from one such reading, and a horizon never falls. Purges and the archive's pruning trusted the same time.
- **Fix:** `ClockJury` polls all members, or 31 of a larger cluster, and counts one that is silent as a vote against. Whatever removes by age waits for its verdict. The verdict also overrules the neighbours' time.
- **Left:** without a verdict, events are still dated by the clocks that a node hears. Demanding one would stop the shards of any two nodes that are cut off from three, though their clocks are nearly always right.
- **Cost:** expiry, purges and pruning wait while half of the members or zones are down. `status` says so after a minute.
- **Test:** `WrongClocksTest.fastClocksThatStartFirstExpireNothing` and `ClockZonesTest.wrongNeighboursAreOutvotedByTheWholeCluster`. `ClockZonesTest.wrongClocksThatHearOnlyEachOtherDateNothing` is expected to fail.
