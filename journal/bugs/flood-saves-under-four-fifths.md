# A flood from many collectors can save under four fifths of the peak

- **Open.** It is the known fall under overload, which this test had not met.
- **Found by** the long tests, which are seeded.
- **It showed** as 73.5% of the peak, where the test demands 80%.
- **Cause:** not found. It appeared among five commits of which none touches admission. One reads a file at each start, which may only have changed the run's random choices. The share varies widely with the seed:

  | Seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
  |---|---|---|---|---|---|---|---|
  | 0.6.0 | 80.9% | 96.3% | 88.8% | 94.3% | 93.8% | | |
  | 78386f31 | 73.5% | 87.0% | 93.0% | 86.7% | 91.1% | 86.8% | 90.0% |

  So few runs cannot tell whether the fixes have also lowered it.
- **Test:** `OverloadTest.soIsAFloodFromSoManyCollectorsThatNoBufferFills`, with the same seed and limit, is expected to fail. Its later demands still hold, in `suchAFloodLeavesNoWaitBehindEither`.
