# A failover gave a tenant its burst twice more

`quotas.check.ts` saw 751 lookups pass in 10 seconds at a quota of 60 a second, which is just over the promised quarter.

A new bucket was full. When a home's leader fell silent, each loop made a bucket of its own, and then the new leader made
one. With the first bucket, that made three bursts of 1.25 seconds' worth. `QuotaTest.aFailoverBringsNoSecondBurst` pauses
the leader, and got 1.30 times the rate. Its first form killed the leader, and passed, since that election was over
before any loop went on alone.

A loop now says whether it has lately found its bucket empty. A bucket that has not itself been empty then gives up its
burst, once. Starting every new leader's buckets empty would have been simpler, but would refuse tenants within their
quota just when they resend what the election delayed. A debt is still forgotten, as the known issues say.
