# Spread tenants' epochs ran nodes out of heap

- **Found by** a model testing the fix of [the same fault in whole tenants](entries-exhaust-the-heap.md).
- **How it showed.** 44 spread tenants each sent one request of 130 KB, with one link for each of 2,500 large profiles. Nodes of 2 GiB died.
  With `-Xmx256m`, twelve tenants were enough.
- **Cause.** Each such epoch has a read set of 8 MB, and a node holds it as a draft, an entry, objects and write sets. A tenant's epochs
  were bounded, but not a node's, and the credit of writes counts only their own bytes.
- **Fix.** The tenants that a loop leads share a credit for epochs under way (`EpochCredit`), and forget their write sets at once while
  a loop keeps too many. A read set is at most a 64th of the heap. A replica runs a large epoch without pausing while other large ones are
  half done, which also bounds a log that is committed already.
- **Wrong guesses.** The credit alone still lost a node with `-Xmx256m`: a heap dump showed that two epochs from each of three leaders
  were too many. Turns in the order of asking then kept the nodes alive, but gave each tenant a little and let every request time out.
- **Cost.** A spread tenant can wait for others' large epochs, and gets 503 or 429 if that outlasts its request. While two are stuck on a slice
  that is down, the rest of their loop may get only one draft a second.
- **Tests.** `HeapShareTest.spreadTenantsThatAllChangeLargeProfilesTakeTurns` and `PausedRunsTest`.
