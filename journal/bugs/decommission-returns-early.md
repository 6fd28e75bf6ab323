# `decommission` returned on a removal that was never committed

**Found by** a model that checked a record of clients' requests under faults. A shard's leader was cut off just as it logged the
removal, and died. The node was retired and switched off while it was still a voter, and the shard stopped.

**Cause.** Leaders reported the voters of their last entry, committed or not.

**Fix.** They report the committed voters.

**Test.** `DecommissionTest.aRemovalThatIsNotCommittedIsNotRecorded`.
