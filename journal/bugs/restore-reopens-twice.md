# A restore reopened one shard on two nodes, and later writes vanished

- **Found by** a model testing restores.
- **It showed** when the heir took over 2 seconds to reopen. The runner-up reopened too, by itself or after the `accept-loss` that `status` advised. The heir finished first and served. At the next election the runner-up's later generation won, and every write since the restore was gone.
- **Causes:** a replica read its peers' answers three times, and one could grow old in between. A reopening replica answered nothing, so it looked absent. And a reopening that nobody had followed outranked a history that was serving.
- **Fix:** the answers are read once. A reopening replica says so to the other members, which then report no stall and accept no loss. One that has logged nothing since its reopening does not stand while a leader of an earlier history speaks, and drops its log once that leader has lasted 2 seconds, which takes a majority.
- **It left** a rival that [finishes or returns at a moment without a leader](late-reopening-undoes-writes.md), which was fixed later.
- **Cost:** one new message.
- **Test:** `SlowReopeningTest`. For the first cause, `norIsItWhenItsLastAnswerGrowsOldInTheMiddleOfTheRunnerUpsTask` moves the clock on within a task, at each of 20 points. Three fail if the answers are read twice.
