# The block of an erased identifier held links, but showed nowhere

**Found** by a model testing the console, which said "Unblocked since" just after the block.

**Cause.** Such a block is kept beside the floor, under a hash. The reads looked only in the blocklist.

**Fix.** `held` and `subject` look there too. Under the fifth edition `blocked` lists these blocks last, by their hashes.
Listing the value would mean keeping it past its purge.

**Cost.** The listing walks the floors, about 16,000 to a page, so some pages are empty.

**Test.** `BlockedListingTest`. The comparison with the model, which had expected these blocks to be hidden, demands them.
