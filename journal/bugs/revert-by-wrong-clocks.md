# A revert between two times believed clocks that had been wrong

- **Found by** [a second reading](../review-impossible-faults.md) of the open faults.
- **It showed** in three ways: clocks that are still wrong, fast ones that were set back long after the range or by under 15 minutes, and slow ones that were set forward. The revert took other entries than those meant, and said nothing.
- **Cause:** it noticed only an entry that broke into the range itself. A test even demanded that times which go back long after it do not matter. But nothing says since when those clocks had been fast.
- **Fix:** `ClockSigns` refuses times, and names the positions that it would have taken, at any of four signs. The command names the positions in any case.

| Clocks | Sign |
|---|---|
| Still wrong | The cluster's time is over 15 seconds from the caller's |
| Were set while nodes ran | Each node follows the cluster's time against its monotonic clock (`ClockSteps`). After a step of over 10 seconds the catalog keeps the later of the old time and the new, and a range may not begin before that. One number is enough, since nothing says since when the clocks had been wrong |
| Were fast | A time of receipt goes back by over 15 seconds, anywhere from before the range to the log's end. The plan reads all that anyway |
| Were slow | Most links in the range, or most of the last 20 before it, are dated over 15 seconds after their receipt. If slow clocks moved any of the range's entries before it, the last ones before it are theirs, so no earlier log need be read |

- **Cost:** a false alarm, as from one sender whose clock is fast, costs giving positions. So does a node whose machine was suspended, since it sees a step too.
- **Wrong guess:** we first left the catalog out, since nodes see only the steps between two reboots. [A second reading](../review-0.6.0-clocks-and-revert.md) then had an idle tenant's revert take the wrong entries.
- **Option that lost:** dropping times altogether, which breaks the recipe of 0.5.1 for everybody whose clocks are right.

## What cannot be told apart

| Clocks were | One history | The other, with right clocks |
|---|---|---|
| An hour fast | They are set during a stop or pause of two hours | Events come an hour later, from a queue. The pause lasts one hour |
| An hour slow | Senders give no times, or old ones. The clocks are set at a restart | The same events come an hour earlier, and the restart takes an hour longer |

Both give the same log, and the same clocks afterwards. An error of under 15 seconds is not noticed either. These are in the [fault model](../../docs/guarantees.md#clocks-that-are-all-wrong). So is a clock that is slewed, since the monotonic one is slewed with it.

**Tests:** `RangeReaderTest.norIfFastClocksWereSetLongAfterIt`, which replaces `wrongClocksLongAfterTheRangeDoNotMatter`, `norIfSendersRanAheadOfSlowClocks`, `RevertedTenantTest.timesAreRefusedWhileTheClustersClocksDifferFromThisMachines` and the one after it, and `ClockStepsTest`.
