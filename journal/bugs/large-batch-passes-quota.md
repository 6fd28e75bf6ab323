# One large batch passed any quota

On three real nodes, a batch of 5,000 links took a tenant with a quota of 1,000 identifiers to 10,000. A batch of 2,000 events passed a quota of 20 a second, and so did 1,000 lookups at 10 a second.
The bucket then owed 100 seconds, which the next leader forgot. Batches of 7 seconds' worth gave 1.4 times the rate in some 10 seconds.

A batch is saved whole, so the only way to hold the limits is to refuse it.

- One of over 12.5 seconds' worth is always refused. Smaller ones cost enough that no 10 seconds hold one too many. Between 6.25 and 7.5 seconds' worth no spacing keeps within a quarter both ways, and the upper bound wins.
- One that names enough identifiers to pass the quota by a quarter has them looked up, 256 in each task. Counting names alone would have refused batches of repeats, which add nothing.

The writer for one tenant used to repeat a refused batch unchanged, which would now never end. It also held back an erasure that was first in a batch of links.
It now hands the refusal to the scheduler, which halves the batch as it does for many tenants.

A new leader, or a loop that went on alone, then still forgot a debt. With batches of 7 seconds' worth and two kills, one window had 2.1 times the rate.
From level 2 the leader tells its followers of each debt of over 1.25 seconds. A loop that cannot reach the leader refuses batches of over 2.5 seconds' worth.
That costs two messages for each such batch. Logging the debt was rejected, since lookups would then wait for a commit. A lost message, or a move of the home, still forgets one debt.

`QuotaTest` and `EventWriterTest` have the cases.
