# A machine that woke from a suspend answered 24 seconds stale

**Found by** a model testing the known issues. After a suspend of 25 seconds, a follower answered `at_least` reads with a link that had been
retracted meanwhile.

**Cause.** Every bound on staleness used `System.nanoTime`, which on Linux stands still during a suspend.

**Fix.** The loop's clock is `CLOCK_BOOTTIME`. The wall clock was rejected, since a step of it would expire every deadline.

**Test.** `BootClockTest` compares it with the kernel's uptime. A test cannot suspend its machine, so that would pass with the old clock too.
The fix was shown on real nodes, with a preloaded library that holds the monotonic clock back.
