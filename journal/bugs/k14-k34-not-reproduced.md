# Two admitted hangs that did not come back

**Found by** the developers, who listed both without a cause. Neither has a test, since neither could be shown.

**A follower that never caught up** ([once in 5,000 seeds](../simulation.md)). Since then 20,000 seeds passed at `22fb6a44` and 5,000 at `36ddbc7b`, each checking every
replica's lag. The seed was not replayed on the old code.

**Leaders that changed without a fault, or kept a slow disk** ([on real machines](../waits-under-faults.md)). Three simulated nodes took 100 writes a second
for a minute, with one seed:

| Syncs | Changes of leader | Slowest write |
|---|---|---|
| The leader's take 200 ms | 1, after 2.0 s | 42 ms |
| The leader's take 3 s, if begun in one tenth of a second in every 4 | 1, after 1.2 s | 1.1 s |
| The leader's take 900 ms, if begun in one tenth of a second in every 2 | 0 | 43 ms |
| All take 1 to 150 ms | 0 | 465 ms |
| One in 40 takes 600 ms, on all | 0 | 973 ms |

The third row bears out the old guess that a median of nine misses rare slow syncs. The leader stays, but its followers commit without it.
A lack of CPU, which those machines had, was not tried, nor was their load.
