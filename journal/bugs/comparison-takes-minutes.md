# A comparison of a large tenant took minutes

**Found** by three runs in which `idgraph compare` had not ended after one to two and a half minutes. We blamed moving replicas. On four idle nodes with
one tenant of 24 slices and 1.9 million events, 23 shards were equal within 4 seconds, and the home was still running after 60. Two heap dumps showed its
walk moving evenly through all keys, though its slice has only a 24th of them.

**Cause.** Each range of keys is one `DIGEST` command, and a range of the home's own slice had one record, since that might be a giant. But that slice also has
the blocks of `RecentLinks`, up to 131,072 for a tenant, and a hash for each used identifier that has expired. So a range took about two of those. For each, the
leader also searched the tenant's other tables for an end 512 records away, which was most of its loop's time. A new leader starts again, so a balancer made it worse.

The background walk takes four ranges every two seconds. By arithmetic it needed about nine hours for such a home, and so may seldom have reached the end. 0.5.1 has the same fault.

**Fix.** Only profiles get a range each. The leader names the ranges in its commands, so replicas of either release follow it, and it needs no level.
The same data then took 5.7, 4.6 and 4.7 seconds, after a restart. The three larger runs were not repeated.

**Test.** `RangeDigestTest` had 5,144 ranges for 10,240 blocks before the fix, and allows 40. No earlier test of comparisons sent links with IDs, or counted ranges.
