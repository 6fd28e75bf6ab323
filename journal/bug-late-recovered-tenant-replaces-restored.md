# A late node's recovered tenant replaced the restored one

- **Found by** a model testing restores on six real nodes.
- **It showed** as a restored tenant that lost its acknowledged writes, or all its data after a `--discard`, once nodes that the backup lacks started with theirs.
- **Cause:** a recovered tenant has a new ID, so it is no [rival home](bug-late-node-destroys-restored-tenant.md). The control group recalled it in place of its predecessor without asking about either.
- **Fix:** the control leader waits for the loads of both. The restored one stays if its position has leapt past the other's, as its first write makes it do, or if a restored shard lacks a slice of the other. The other is then recorded as ended, so that the decision stands and its data is dropped.
- **Cost:** a new kind of entry in the control log.
- **Still open:** loads are a few seconds old, so a first write in that time is not seen, and is lost if the later tenant is whole. The fix would be for the restored home to give way in its own log before the name passes on, as rivals do. There was no time to try it.
- **Also open,** found by a model testing that fix, in 5 runs of 5: the newer nodes need not be late. The reopened control group publishes the backup's directory before it recalls the successor, so for a moment the name leads to the restored home, which acknowledges one or two writes. The same fence would mend it, and has not been tried.
- **Tests:** `LateSuccessorTest`, of which two are expected to fail.
