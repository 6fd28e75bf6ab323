# A restore with `--to` merges a pair that stayed held

- **Found by** a model testing restores under load.
- **It showed** after a split, a looser limit and another change of policy, with no event between. A copy from before the last change retried a held pair under the looser limit, and merged two logins.
- **Cause:** a replay queues each split for repair again, and drops those that the log calls repaired. Only the next record of events says so, and `Replay` read nothing past `--to`.
- **Fix:** it looks past the changes of policy to the next record of events, or to the log's end. No repair can have made an entry before that.
- **Rejected:** the mark in records of policy too. That changes a format, and would not mend existing archives.
- **Cost:** none to speak of.
- **Test:** `LaterRemovalsTest.aSplitThatWasRepairedIsNotRepairedAgainUnderALooserPolicy`.
