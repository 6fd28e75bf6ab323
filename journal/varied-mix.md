# A second mix of field traffic, and a driver that keeps time

**Problem.** Field traffic had only cookies and logins, and a visit's events came within a second. Fast paths for repeats could win there and lose on a shop's real traffic.
Also, the driver was over 2 ms late at p99 from 40,000 events a second, which is as long as a lookup may take.

**The mix.** `--mix varied` adds what leaves the fast paths: a third identifier, numbers to convert, held pairs, unlinks, and 15 times as many visits at once. One cookie has a tenth of the events, and of the lookups for known cookies.
The plain mix draws the same numbers as before: its dump equals 0.4.0's byte for byte.

Requests overtake each other, so the check allows `held` only where a guest or a shared phone can cause it, and `stale` only beside an unlink. A cookie must be alone from its unlink's position on.

**The driver.** Its visits outlive young collections, so each pause copied them. It now runs on ZGC. On two cores it was 0.8 to 1.3 ms late at p99 with 70,000 varied events a second, in three runs.
Before, it was 2.6 ms late with 100,000 plain ones, in one run.
