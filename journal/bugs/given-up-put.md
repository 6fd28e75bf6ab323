# A `PUT` that was given up undid a later one

- **Found by** a model testing the core under faults.
- **It showed** with a node paused for a second. A limit of 5 replaced the later limit of 1, and two logins merged. Both calls had `sent_at`.
- **Cause:** `sent_at` was only a deadline. The gateway read the position that guards a change when it got to the call, and read it again if it was overtaken.
- **Fix:** from level 2 the home keeps the time at which its last change of policy was sent, and refuses an earlier one. That time is the entry's `received_at`. A change that is under 250 ms old is never
  refused, so that neither concurrent senders nor differing clocks get errors.
- **Calls without a date:** a node notices when its process has stood still for 800 ms (`Standstills`). It refuses the admin calls that may have lain in its sockets meanwhile, which also covers quotas,
  backups and deletions. Events count their 7 seconds from the start of the standstill. This holds at level 1 too.
- **Cost:** undated admin calls get 503 for half a second after a standstill, and so do events after one of 7 seconds.
- **Shorter pauses** escaped that, as a model testing the fix showed, 6 times of 6. A lower threshold would only have moved the gap. A client that gives up closes its connection, and the end lies in the socket
  behind the request. So an admin's change now waits a millisecond for one more look at the socket, and its time is over once its client has gone. That costs clients which close their side and still wait: they get 503.
- **A wrong turn:** for a while the manual promised the order only with `sent_at`. That was no fix, and the promise is as it was.
- **Still open:** an undated call that is held up apart from its connection's end, or whose client keeps it open. Take a `PUT` sent at second 0 and held up for two, and the same one sent at second 2, with another
  at second 1. The nodes get the same bytes at the same times, and the right results differ.
- **Tests:** `LatePolicyTest`, `GivenUpCallsTest`, `PausedNodeTest`. `GivenUpCallsTest.norIsOneThatWasHeldUpWithoutADate` is expected to fail.
