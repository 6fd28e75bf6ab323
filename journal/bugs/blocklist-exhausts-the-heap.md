# Very many blocks ran every node out of heap

- **Found by** a model looking for what else a log can put on the heap, after [large profiles](entries-exhaust-the-heap.md).
- **How it showed.** With `-Xmx256m`, all three nodes died after 254,000 blocks of long identifiers, and two again after a restart.
- **Cause.** The blocklist was one array, counted against half of the heap. Growing it took half as much again beside the old one, and a
  checkpoint or a digest copied all of it.
- **Fix.** Its entries lie in tables outside the heap (`BlockEntries`), a checkpoint's copy waits there too, and a digest takes one
  chunk at a time. An address now replaces its hash in the entry, so the second list is gone. The stored bytes are the same.
- **Cost.** Asking about an identifier whose key is not at hand now hashes it, even if the list is short.
  While a checkpoint is written, the list takes its memory twice.
- **Tests.** `HeapShareTest.aBlocklistTakesNoHeap` and `BoundedCostTest.aLongBlocklistStaysOffTheHeapEvenInACheckpoint`.
