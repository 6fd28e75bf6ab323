# A flood could leave the Java client's writers behind for good (overload stays open)

- **Found by** a model flooding three nodes of one core through 12 or 40 `MultiTenantWriter`s in one process of seven cores, on an otherwise idle machine.
- **How it showed.** In 4 of 27 runs that process filled its cores and saved 10,000 to 50,000 events a second, while the nodes were half idle. Waits passed 20 seconds, and mostly stayed there after the load fell.
- **Likely cause.** Each request's thread copied its events byte by byte. That took 35% of the client's CPU in a profile on a busier machine. Until such a loop is fully compiled its threads share its profile counters, and a backlog's many threads leave the compiler little time.
- **Fix.** `BatchSender` copies whole events, and leaves the search for line breaks to the JDK. None of 11 runs then showed it, which is too few to be sure.
- **Cost.** One more copy of each event.
- **Test.** None shows the collapse, since it depends on when the compiler runs.

## The cluster under the same floods

The traffic was that of `bench`, with 2,400 tenants. The rate rose by a fifth every 3 seconds until the nodes fell behind. Twice the most that they had saved was then offered for 20 seconds, and then a third of it.
A writer with a full buffer dropped new events. These are the runs in which the client kept up, without the fix above:

| Senders | Runs | Saved, of that peak | Waits normal after |
|---|---|---|---|
| 12 writers, no lookups | 6 | 87 to 130% | 2 to 4 s |
| 12 writers, 2 default lookups for 15 events | 5 | 128 to 187% | 4 to 8 s |
| 40 writers, as many lookups with `at_least` | 4 | 85 to 227% | 2 to 6 s |

**These shares flatter.** The nodes were still compiling, so the peak was too low. One later run of each of the last two kinds measured it again after the flood, and found two to three times as much.
Against that the floods had saved 54 and 49%, though they had offered less than it. Two floods of 40 writers fell to about 60% for four seconds, and in three of them 26,000 to 44,000 tenants' parts were sent again as `unavailable`.
Default lookups waited up to 12 seconds. No leader changed.

- **Tried:** letting at most eight slow tenants' lookups have requests of their own. Half of the table's runs had that. It showed no gain, and was dropped.
- **Next to try.** A writer's first attempt has a second, of which it may wait half at the door. What is then late is saved all the same, and sent again. A node could refuse such a request instead of admitting it with so little time.
  Measure it on nodes that have run for several minutes. `MeteredCluster` has no such timeouts and no compiler, and saved 92% of its peak even with 2 default lookups for 15 events.
