# The command line gave events its own machine's time

- **Found by** a model reading it, and shown by a model testing the ways in.
- **How it showed.** From a machine two minutes slow, an `unlink` was undone by an older link, and an `unblock` was `stale`. `--ts 20260131` was a time in 1970.
- **Cause.** That clock takes no part in the nodes' vote. Any digits were read as milliseconds.
- **Fix.** The command asks the cluster for its time. Sending none would make each of its retries a later event. `--ts` refuses numbers that look like dates or seconds, as `import` does.
- **Cost.** One more call.
- **Test.** `EventTimesTest`.
