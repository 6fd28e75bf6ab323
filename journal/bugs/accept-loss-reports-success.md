# `accept-loss` reported success though no shard had reopened

- **Found by** a model running the old cases, once in seven runs, on a starved machine.
- **It showed** as "No tenant has gone back." The cluster then did not serve within 90 seconds, and no census had begun.
- **Cause:** the command waited until no shard was listed as reopening, and took that for success. An heir that gives up, or does not answer, is not listed either.
  That run's logs were not kept, so we do not know which it was.
- **Fix:** the entry that accepts a loss also opens a census. Without a new census the command fails, and says to run it again.
- **Left:** while the control group is lost, the command still prints "reopens" for shards that cannot. It fails then, and names the cause.
- **Later fix:** an heir forgets the order if it restarts, or if a peer or the control group is slow. The command now gives
  it up to three times, as long as the same shards stall with the same best copies. Run again after a kill, it waits for
  the open census and reports that, where it said only that no shard waits.
- **Test:** `AcceptLossWaitTest`.
