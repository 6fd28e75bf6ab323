# A bucket with Object Lock is called unreachable

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model trying what users of other systems have reported.
- **It showed** on an imitation of S3's answer: `backup set` failed with "S3 answered 400 InvalidRequest".
- **Cause,** as read: uploads have no checksum, which such a bucket demands.
- **Proposed:** send `Content-MD5`, and decide what a lock means for purges.
- **Test:** `S3StoreTest.aBucketWithObjectLockGetsTheChecksumThatItDemands`, which is expected to fail.
