# Links were refused with the memory gauge at 22%

- **Found by** a model running a flood for ten minutes. It was a known issue of 0.6.0.
- **How it showed.** Profiles of over 64 members filled half of the heap, and links got 429 before any alert.
- **Cause.** Admission had a limit for the heap, counted the heap twice and kept room for a block. The gauge knew none of that.
- **Fix.** Only giants and tenants' own objects count against the heap now. `idgraph_graph_bytes` is what admission counts, by the
  fuller of memory and heap.
- **Cost.** With giants or very many tenants, the gauge shows more than the bytes that they hold.
- **Tests.** `HeapShareTest.profilesOfAHundredMembersFillTheMemoryAndNotTheHeap` and `theGaugeWarnsBeforeGiantsFillTheHeap`. They replace
  `MemorySharesTest.theGaugesWarnBeforeProfilesOfAHundredMembersFillTheHeap`, whose links now end long before its nodes are full.
