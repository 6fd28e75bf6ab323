# A founder that was formatted again was let in

**Found by** two models, one testing disks and one the operator's tools. A founder got a new disk and `init`, and seeds that left it out.
It joined, founded its old shards again with empty logs, and with `--trust-disk` lost acknowledged writes.

**Cause.** Only a node among its own seeds drew the mark by which peers refuse a second founder of one name. Any other formatted directory
joined like an empty one, but with the founders' incarnation.

**Fix.** A formatted directory whose seeds leave it out does not start, and says what to do.

**Test.** `GatekeeperTest.aFormattedDirectoryCannotJoinAsIfItWereEmpty`.
