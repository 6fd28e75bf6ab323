# A late node's recovered tenant replaced the restored one

- **Found by** a model testing restores on six real nodes, and by another testing the first fix.
- **It showed** as a restored tenant that lost its acknowledged writes, or all its data after a `--discard`, once nodes that the backup lacks started with theirs. If those had never stopped, the name led back to the restored tenant for a moment, which acknowledged one or two writes.
- **Cause:** a recovered tenant has a new ID, so it is no [rival home](late-node-destroys-restored-tenant.md). The control group recalled it in place of its predecessor without asking about either.
- **First fix, replaced:** the control leader decided by the two homes' loads. Those are seconds old, and nothing stopped the restored home, which also took writes that had been addressed to it before the name passed on. Loads also count a leap that no new entry has followed, and a new leader's may lack a slice that it has yet to load. Either could have deleted a sound successor.
- **Fix:** every node that knows of the lost recovery holds the name, and asks both homes behind a read barrier (`NameContests`). The restored one stays if it has taken an entry since, or if the restore has taken slices from the other. Otherwise it is set aside in its own log, says where that log ends, and only then loses the name. A restored home whose node knows of the contest takes no first entry, since that would end a successor which has been serving all along.
- **The same mistake nearby:** a recalled tenant inherited its predecessor's half-built stand-in, from which its own next recovery would have gone on. That stand-in now ends. And a successor was never recalled if the restored directory still listed it as a stand-in, so the next `tenant recover` could delete it. It now is, once its shard shows that the predecessor was freed.
- **Rejected:** a conditional command in the home's log. Setting aside does not wait its turn, so slow and fast replicas would have differed on the commands behind it. The sequencer sees that nothing is under way instead.
- **Left as it is:** a successor that has lost slices is given up even if its log is whole. It would turn a tenant that serves into one that needs an operator, its log may expire meanwhile, and all that it holds was written after the backup.
- **Cost:** two kinds of call between nodes. The tenant gets 503 on those nodes until both homes have answered: without end if a listed shard is silent, which shows as `tenant_waiting`, and for 20 seconds if the successor needs a shard that is not listed.
- **Tests:** `LateSuccessorTest`, which now runs whole nodes in place of made-up loads, and `CatalogTest.aRecalledSuccessorDoesNotInheritAStandIn`.
