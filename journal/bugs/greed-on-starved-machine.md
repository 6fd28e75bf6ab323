# On a starved machine, greed failed neighbours and passed a node's memory

- **Found by** the full `idgraph storms greed --seed 1`, once it had the requests of this release's bugs and judged its own answers.
- **How it showed.** Two runs shared 32 cores at a load of about 110. In their last part nodes stood still for seconds and leaders
  changed. The neighbours had 21 and 50 attempts fail, and a node of the spread run reached 1,284 MiB of its 1,024.
  Under `taskset -c 30-31`, with three nodes and the driver on two cores, it reached 1,260 MiB.
- **Wrong guess:** that garbage piled up while `HeapWatch` waited for the loop. On a thread of its own the peak was still 1,088 MiB, and 538 MiB were alive after a collection.
- **Cause:** a part of a spread tenant's long read had its turn with `ReadMeter`, and then waited for its replica to catch up. It was not charged until it ran,
  so the next had its turn too. When the replica caught up they all ran in one task, which held the loop and filled the heap with replies. A starved replica lags more often.
- **Fix:** a read that had to wait takes a turn again. The watch has its own thread, looks every 20 ms, and counts stashes.
- **Afterwards,** on the same two cores of a machine at a load of 15 to 60, no neighbour or probe had an error. The peaks were 967 and 971 MiB in two spread runs, and 958 in one on one shard.
- **Cost:** a thread. Such reads can get 429 where they were answered at the neighbours' expense.
- **Test:** `ReadMeterTest.longReadsThatWaitedForOneStateDoNotAllRunWhenItComes` and `HeapWatchTest`.
- **What remains** is [a node that gets almost no CPU](k11-late-after-start.md). With those cores shared at a load of about 80, before the fix, neighbours waited over 20 seconds, and 32 attempts failed.
  A node that cannot keep its time limits has to answer 503. That load was not tried again.
