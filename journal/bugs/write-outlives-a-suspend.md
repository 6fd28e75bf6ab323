# A write could outlive its 7 seconds across a suspend

- **Found by** a model that compared the code with what its libraries promise.
- **Problem:** a request's age, its time limit and the watch for standstills were counted by `System.nanoTime`, which stops on Linux while the machine is suspended. A write that waited in a queue or socket at that moment woke with all its time left, and could enter the log after a later change. The protocol's own clock already counted suspends.
- **Fix:** the HTTP threads read the loops' clock, so a node has one clock for every promise.
- **Left on `nanoTime`,** since a clock that stops only makes them wait longer: Netty's timers, fairness between accounts on the parser's thread, the pace of polls and refusals, the store's and trunks' patience, and the client's wait for an attempt to expire.
- **Option that lost:** reading both clocks, and correcting ages by their difference. It saves the nanoseconds below, but every reader would have to know which clock a time is from.
- **Cost:** a reading takes 68 ns in place of 44, on a busy machine, and a single lookup makes two.
- **Test:** two in `GivenUpCallsTest`, whose loop has a clock that jumps 8 seconds while `nanoTime` does not. No machine was really suspended.
