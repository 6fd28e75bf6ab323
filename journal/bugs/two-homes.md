# After a restore a tenant had two homes

- **Found by** a model testing restores.
- **It showed** as acknowledged links that were lost after the restore. Also `former-home-comes-back`: a tenant that had lost nothing was set aside.
- **Cause:** a shard that went back to before a move had the home in office again. Only slices fenced a home, and a whole tenant has none elsewhere.
- **Fix:** `Rivals`: a home asks the shards that the directory names, and the one with the lower position gives way. A reopened home asks before its first write, and every home before it moves. The directory recalls moves from surviving copies first.
- **Cost:** such a home waits while the shard that it must ask is down. If no node that knows of the move is in reach, the reopened home serves, and wins when the other returns.
- **Test:** `AcceptedLossTest.aFormerHomeThatComesBackGivesWayToItsSuccessor`.
