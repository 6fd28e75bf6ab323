# A refused erasure had already dropped held pairs

**Found** by a model testing the core, by reading the code. In a spread tenant, Ada's kiosk had 20,000 held pairs. While her
erasure was under way, a release made her several people. The erasure was refused, and 8,192 pairs were gone.

**Cause.** `detach` entries take held pairs away ahead of an erasure that has too many for one epoch. Other writes could come
between, and the erasure was judged only at the end.

**Fix.** An erasure that is alone in its epoch now takes up to 131,072 pairs or 28 MB, so nearly all need no `detach`. A larger
one has the tenant to itself from its first `detach`, and its time limit no longer ends it. Only the leader changes, so this
works at level 1 too.

**Cost.** The tenant's other writes wait, or get 429 or 503, while such an erasure runs. Its epoch can be sixteen times as large
as before, and the shard's other tenants wait behind that entry.

**Left open.** If the leader changes in the middle of a larger one, a write can come before the erasure is sent again, and
have it refused. The cure is to log the erasure first and drop its pairs afterwards. [That is done](election-left-erasure-half-done.md), and the large epoch is gone.

**Test.** `CrowdedErasureTest`.
