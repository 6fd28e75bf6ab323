# A restored copy that was started twice counted as sound

**Found by** two models, one testing disks and one the operator's tools. A copy of a node's directory was started, and restarted before it
had heard from a peer. With `--trust-disk`, or with two such copies, it then voted with an empty log in the shards that were newer than the
copy. An acknowledged link got 404, and its profile ID went to another person.

**Cause.** That the disk had gone back was known only in memory, for groups without a record. The copy kept its incarnation, so the second
run founded those shards again as merely unproven.

**Fix.** A start that finds the disk old or damaged draws a new incarnation, in its first frame. Groups meant for the old one are never
founded. A stored flag was rejected, since nothing could safely clear it. A copy of a directory that was only just formatted stays a founder.

**Cost.** A shard that had not yet opened when two of its founders were copied never opens.

**Test.** `DiskEvidenceTest.aCopyThatIsStartedTwiceFoundsNoGroupThatItOnceHeld`.
