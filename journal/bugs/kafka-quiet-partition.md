# A partition that had had no record got no offset

- **Found by** a model testing the fixes of the clients.
- **How it showed.** With `auto.offset.reset=latest`, events that came during a restart were skipped in silence. With `none` the source could not start again.
- **Cause.** The fix of [committing unsaved events](kafka-commit-after-revoke.md) committed only offsets that records had moved. No release had this bug.
- **Fix.** The offset at which a partition begins is committed too.
- **Test.** `FeedTest.aPartitionThatHasHadNoRecordGetsAnOffsetToo`.
