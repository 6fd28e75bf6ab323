# A tenant whose creation got 429 keeps its name

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model testing the core.
- **It showed** on full nodes. It was listed, got 404, and stood in the way of `restore --as`.
- **Cause,** as read: the name is committed before the home is asked for room, and nothing takes it back.
- **Proposed:** ask first, or free a name that no home has.
- **Test:** `MemorySharesTest.aTenantThatIsRefusedLeavesNoName`, which is expected to fail.
