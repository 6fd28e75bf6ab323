# One late call became hundreds

- **Found by** a model working on overload, in a simulation whose nodes pay for every task and byte (`MeteredCluster`). Three real nodes under a flood had shown the same sign: around their elections they saved 2,000 events a second, with seven times their usual messages.
- **How it showed.** After an election under load, a loop's queue reached 19,000 tasks and further elections followed. The cluster was still down 15 seconds after the load had fallen.
- **Cause.** A collector's call has a part for each of hundreds of tenants. A new leader queues them all, and answers after 300 ms with most of them open. The gateway then made a call for each.
- **Fix.** More than eight open parts of one answer go again as one call. The format allowed that already.
- **Cost.** Such parts wait 80 ms before they go again, and a finished one may wait up to 300 ms for the others.
- **Tests.** `ManyPartsTest` counts the calls, and fails without the fix. `OverloadTest` offers twice the peak with an election, and demands 80% of the peak and a calm end.
- **What this does not show.** The lasting collapse needed the first cost model, which charged a refused call as much for each byte as a logged one. That is too harsh, and `OverloadTest` charges a tenth.
  It passes without the fix too: six nodes with lookups saved 81% of their peak without it, and 86% with it. It has no collector and no compiler, which [the real collapses](../collapse.md) had.
- **So the collapse stays open.** With the fix, three real nodes of one core saved 64% of their peak when `bench` offered twice that. That was one run, on 32 cores with a load average of 120.
  In other floods there, lookups and the compiler together took half of the nodes' CPU. Refusing a lookup would cost about as much as answering it.
