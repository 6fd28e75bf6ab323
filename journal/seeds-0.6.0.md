# The simulator's runs for 0.6.0

The release was to pass 20,000 new seeds and 3,000 new drills. **It did not pass all of them.** Five runs failed, and none showed a loss or a wrong answer. Two seeds still fail.

| Product | Seeds | Drills |
|---|---|---|
| `f6eb97712` | 6,000 from 71000001: one failed | 900 from 71100001: none failed |
| `11557de9f`, the release's | 20,000 from 71006001: three failed | 3,000 from 71100901: one failed |

| Run | What it showed | Outcome |
|---|---|---|
| Seed 71003537 | The archive's purge waited hours for an unfinished snapshot | [Fixed](bugs/litter-outlasts-a-slow-snapshot.md), in `11557de9f` |
| Seed 71016215 | A node with a damaged `cluster` file would not choose between its seeds, one of which a restore had left out | The simulated operator [now does what the node says](bugs/simulated-operator-left-a-stray-seed.md). That it needs an operator is a known issue |
| Drill 71102615 | The simulator killed a machine that it was formatting | [The simulator is fixed](bugs/simulated-operator-left-a-stray-seed.md) |
| Seed 71020061 | Repair was late, since each change of policy starts it again | [Open](bugs/repair-starts-again.md) |
| Seed 71020630 | An automatic block was late, since it waited for memory | [Open](bugs/repair-starts-again.md) |

The last two came when there was no time left to repeat the release's checks, so we did not change the order of repairs. The runs were not repeated after the two changes to the simulator.

The first 20,000 seeds had no late repair, and the next 2,000 had two. So a clean run of this size says little about faults of one seed in 10,000.
