# A refused erasure acted when it was redelivered

**Found** by a model testing the Kafka source. An erasure was refused as `several_people`. The profile was split, the topic
was read again, and the same record then erased the person with a cookie that she had gained since.

**Cause.** A refusal left no trace, so that the same `id` could be confirmed.

**Fix.** The fifth edition remembers the refusal under a second hash. The redelivery is refused again, and the confirmed
request still goes through. Both hashes have one key, so an epoch reads no further record. Answering `duplicate` would
have been simpler, but would tell the sender that the person is gone. A refusal as `profile_changed` needs no record,
since a version does not come back.

**Cost.** After a split, the erasure needs a new `id`. A refusal from before the tenant's upgrade is not remembered.

**Test.** `ErasureCallsTest.aRefusedErasureThatComesAgainAfterASplitErasesNobody`.
