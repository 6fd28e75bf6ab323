# A plain erasure removed several people

**Found** by a review of erasure, and listed as a choice of design: a program that forwards requests should never have one
turned down unnoticed.

**Cause.** Over HTTP and Kafka, only `"if_one_person": true` checked the profile. After a wrong merge, one person's request
erased the strangers too. A refusal can be mended, and an erasure cannot.

**Fix.** The parser takes a missing field as true, at every level, since 0.5.0 knows the flag. Both clients send `false`
when asked to, and `true` otherwise, so they mean the same to a node of 0.5.0. The log shows `false` too, so that its
entries can still be sent again as they are. Segment's calls carry no erasures.

**Cost.** The Java and Python clients of 0.5.0 confirm by leaving the field out. Such an erasure is now refused.

**Test.** `ErasureCallsTest.theErasureOfSeveralPeopleMustBeAskedForAndTheLogSaysThatItWas`.
