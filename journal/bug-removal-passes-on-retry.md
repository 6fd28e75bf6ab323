# A removal passes a waiting retry on to a piece that was in no split

- **It showed** in `./idgraph simulate replay 2201292` at 5580af64, as an automatic retry that "was not due".
- **Cause.** A block splits off a piece, whose repair task waits. The piece merges, and the whole profile inherits its `splitAt`. An erasure then splits that profile, and
  `SplitRetries.passOnEarlierSplit` queues every piece, even one with no member from the block's split. The system marks profiles, while the model marks members.
  Expiry and `part` call the same method, but no test shows the fault for them.
- **Harm.** A held pair that the rules would now allow is linked without a new event, although a removal should retry nothing.
- **Options, none tried.** Marking members is exact, but changes the profile record. Passing nothing on is simpler, but a removal or `part` would then cancel retries that were due,
  and the piece with the member that the task names might still be retried, so the model and the rules would have to change too.
- **It is open.** `RepairTest.aRemovalRetriesNothingForAPieceThatWasInNoSplit` is expected to fail.
