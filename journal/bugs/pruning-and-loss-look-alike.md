# Pruning passed for damage, and a lost log object for pruning

**Found by** a model testing restores, which ran `verify` beside the pruner until it called a sound archive damaged. The
reverse was a lead from a model testing backups, and a seeded test showed it: without the first object that pruning had
left, a quiet tenant was restored short in silence.

**Cause.** Readers took any listed object that they could not fetch for lost, and any absence before the first for pruning.

**Fix.** An object that vanishes counts as pruned if no lower number is left. The pruner keeps its last number as an empty
object, for as long as the next one lives. A full archive is pruned without it.

**Cost.** One small write for each shard and pass.

**Test.** `RunningArchiveTest`.
