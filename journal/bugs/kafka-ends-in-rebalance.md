# The Kafka source ended during a rebalance

- **Found by** the model that fixed the source's other bugs, which saw it once. Another reproduced it.
- **How it showed.** With `group.protocol=consumer`, one tenant unavailable, and sources joining, leaving and pausing, 2 of 32 sources exited by themselves: with "No current assignment for partition", and "The coordinator is not aware of this member". With no tenant unavailable, none of 56 did. An offset is committed only for what was saved, so the group waited for another source.
- **Cause.** That protocol changes the assignment and the membership on a thread of its own, between any two calls. The source took each refusal for a failure.
- **Fix.** A call about a partition that has gone is skipped, and a source that the group has dropped polls on until it is back. In the same run none of 74 sources then ended.
- **Test.** `FeedTest.aPartitionMayGoBetweenAnyTwoCalls` and `aSourceThatTheGroupHasDroppedGoesOnOnceItIsBack`.
