# A cheaper log and changes

**Problem.** Keeping `log` and `changes` cost 1.4 µs an event over three replicas, against a budget of 0.2. With an archive it was 0.65 more.

**Method.** Field traffic on three nodes of two cores, for 40 seconds under async-profiler, on a shared machine. Figures are µs an event in the classes named, from one run each.
Other code changed between the last three runs, so compare stages, and not totals.

| Change | Traffic | Stage | Before | After |
|---|---|---|---|---|
| One copy into the block, its maps filled when it is full, and the digests as plain fields | 100,000 a second, all whole | Appending | 0.83 | 0.45 |
| | | All of history | 1.38 | 1.02 |
| A shipment keeps one object for each tenant, and lists its blocks once | 160,000 a second, with an archive. The run before was overloaded | Shipping, and the hold | 0.45 | 0.11 |
| Rounds of the snapshot schedule 2.5 times further apart | The same | `Duty` | 0.12 | 0.05 |
| Buffers are used again | The same | Scratch file | 0.30 | 0.28 |
| Spared records are sifted only once half can go | The same | Sifting | 0.28 | 0.16 |

The buffers had been 650 bytes of garbage an event, which was not measured again. Later sifting lets spared records take up to twice their shares, and so makes checkpoints larger. That cost was not measured.

**The budget is missed.** About 0.95 is left: 0.39 for appending, 0.29 for writing and reading the scratch file, and the rest for sifting.

Sifting has since stopped making objects: it walks a block in place and copies records whole, and one search finds a tenant's weight and position. With both builds taking turns in one JVM,
on 396 tenants' records and without the file's time, appending and sifting fell from 180 to 248 ns a record to 152 to 205, or 15 to 17% in each round. Both dropped the same positions.

**Wrong guesses.** The plan was one record for each mixed batch. A batch's parts run in different turns, and each tenant's digest needs its own part anyway, so records stayed by tenant and only their indexing was put off.
Reusing buffers was expected to show in the scratch file's time, and did not: that is the kernel's copying. Writing alone is 0.15, so no design that copies events to a second file leaves room in the budget.

**Not built.** Pointing into the Raft log, or durable files that checkpoints only name, would remove that copy and the one in each checkpoint. A day's retention needs such files anyway.
They would replace `Block`'s storage, and `History.compact` already rewrites single blocks for a [purge](purges.md). An effective log is a third `History`. Larger blocks would halve the work for each tenant, but a page of a small tenant reads whole blocks.

Two steps still hold the loop for several milliseconds: putting together a full log object of 4 MiB, and a round of the snapshot schedule over thousands of tenants.
