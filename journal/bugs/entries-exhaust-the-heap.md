# Ordinary requests ran every node out of heap

- **Found by** a model testing the limits of size, and one following other testers' leads.
- **How it showed.** Thirty tenants each sent 10,000 links that took profiles past 64 members, with the memory gauge at 36%. Or one
  request cut 68 profiles of 50,000 members. All three nodes died, and after the cuts they died again at each start. Or 12,000
  logins were unblocked, and repair filled the heap until every tenant's erasures got 429.
- **Cause.** Large profiles stayed on the heap for good, and nothing bounded what an entry added to it. A split copied the leaving
  piece while the giant kept its holes.
- **Fix.** Objects are [a bounded cache](../profile-cache.md), and long records lie off the heap. No format changed.
- **Cost.** A profile that is not cached is decoded for each use, and encoded again after a write. An event does not pause while
  other paused events pin over a quarter of the cache.
- **Tests.** `HeapBudgetTest`, which failed before the fix, and `HeapShareTest`. The directories on which real 0.6.0 nodes died of
  the links and of the cuts both opened, with the right counts and equal replicas.
