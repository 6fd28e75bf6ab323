# On a starved machine, greed failed neighbours and passed a node's memory

- **Found by** the full `idgraph storms greed --seed 1`, once it had the requests of this release's bugs and judged its own answers.
- **How it showed.** Two runs shared 32 cores at a load of about 110. In their last part nodes stood still for seconds and leaders
  changed. The neighbours had 21 and 50 attempts fail, and a node of the spread run reached 1,284 MiB of its 1,024. No node died, and no write's answer was untrue.
  At a load of 70 to 90 the spread run had no error and reached 1,006 MiB; the other had no error in its neighbours either.
- **Cause.** Not established. `HeapWatch` runs on the loop, so while that stands still the HTTP threads can grow the heap unchecked.
- **Open.** It was seen in that one pair of runs, and no fix has been tried. Running the watch on a thread of its own is the first to try.
- **Test.** `idgraph storms greed` shows it when it happens. `GreedTest`, its short form, does not.
  `HeapWatchTest.garbageIsCollectedWhileTheLoopStandsStill`, which is expected to fail, shows that the watch stops with the loop. No test shows the neighbours' failures.
