# A `PUT` that was given up undid a later one

- **Found by** a model testing the core under faults.
- **It showed** with a node paused for a second. A limit of 5 replaced the later limit of 1, and two logins merged. Both calls had `sent_at`.
- **Cause:** `sent_at` was only a deadline. The gateway read the position that guards a change when it got to the call, and read it again if it was overtaken.
- **Fix:** from level 2 the home keeps the time at which its last change of policy was sent, and refuses an earlier one. That time is the entry's `received_at`. A change that is under 250 ms old is never
  refused, so that neither concurrent senders nor differing clocks get errors.
- **Calls without a date:** a node notices when its process has stood still for 800 ms (`Standstills`). It refuses the admin calls that may have lain in its sockets meanwhile, which also covers quotas,
  backups and deletions. Events count their 7 seconds from the start of the standstill. This holds at level 1 too.
- **Cost:** undated admin calls get 503 for half a second after a standstill, and so do events after one of 7 seconds.
- **Still open:** an undated call that the network holds up looks just like one that was sent late. The clients do not date links, since that takes a round trip for each batch. A dated quota or backup setting
  that the network holds up can pass a later one within its 7 seconds, if its sender does not wait those out.
- **Tests:** `LatePolicyTest`, `PausedNodeTest`. `ExpiringCallsTest.soDoLinks` is expected to fail.
