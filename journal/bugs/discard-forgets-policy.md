# `recover --discard` reset the policy

- **Found by** a model testing the operator's tools.
- **It showed** when a restore had undone the arrival of a home. Events sent again then merged strangers.
- **Cause:** the shard that had lost the home knew no policy, and the default stood in.
- **Fix:** a former home keeps the policy, and passes it on when it finds its successor empty. If nobody knows it, `recover` refuses until it is given one.
- **Test:** `AcceptedLossTest.aTenantWhoseMovedHomeIsLostIsSetAsideAndCanStartEmpty`.
