# A revert between two times believed clocks that had been wrong

- **Found by** [a second reading](../review-impossible-faults.md) of the open faults.
- **It showed** in three ways: clocks that are still wrong, fast ones that were set back long after the range or by under 15 minutes, and slow ones that were set forward. The revert took other entries than those meant, and said nothing.
- **Cause:** it noticed only an entry that broke into the range itself. A test even demanded that times which go back long after it do not matter. But nothing says since when those clocks had been fast.
- **Fix:** `ClockSigns` refuses times, and names the positions that it would have taken, at any of three signs. The command names the positions in any case.

| Clocks | Sign |
|---|---|
| Still wrong | The cluster's time is over 15 seconds from the caller's |
| Were fast | A time of receipt goes back by over 15 seconds, anywhere from before the range to the log's end. The plan reads all that anyway |
| Were slow | Most links in the range, or most of the last 20 before it, are dated over 15 seconds after their receipt. If slow clocks moved any of the range's entries before it, the last ones before it are theirs, so no earlier log need be read |

- **Cost:** a false alarm, as from one sender whose clock is fast, costs giving positions.
- **Option that lost:** nodes record each step of the cluster's time in the catalog. They see only the steps between two reboots, and clocks are often wrong from boot.
- **Also lost:** dropping times altogether, which breaks the recipe of 0.5.1 for everybody whose clocks are right.

## What cannot be told apart

| Clocks were | One history | The other, with right clocks |
|---|---|---|
| An hour fast | They are set during a stop or pause of two hours | Events come an hour later, from a queue. The pause lasts one hour |
| An hour slow | Senders give no times, or old ones. The clocks are set at a restart | The same events come an hour earlier, and the restart takes an hour longer |

Both give the same log, and the same clocks afterwards. An error of under 15 seconds is not noticed either. These are in the [fault model](../../docs/guarantees.md#clocks-that-are-all-wrong). Nodes that run while the clocks are set could tell, so [a second reading](../review-0.6.0-clocks-and-revert.md) keeps that part among the known issues.

**Tests:** `RangeReaderTest.norIfFastClocksWereSetLongAfterIt`, which replaces `wrongClocksLongAfterTheRangeDoNotMatter`, `norIfSendersRanAheadOfSlowClocks`, and `RevertedTenantTest.timesAreRefusedWhileTheClustersClocksDifferFromThisMachines`.
