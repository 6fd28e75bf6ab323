# A write set that was sent after its replica had closed was an internal error

- **Found by** the simulator, in one of 300 seeds.
- **It showed** as a `NullPointerException` in a node's log. No answer was wrong.
- **Cause:** a write set waits for the one before it, and then has the home's group announce its commits. The replica had closed meanwhile, and had no group.
- **Fix:** the delivery fails as for a lost leadership, and the next leader sends the write set.
- **Test:** `ClosedSenderTest`.
