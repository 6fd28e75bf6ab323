# The storms missed the requests that killed nodes, and greed did not judge its tenant's answers

- **Found by** a model reading the tests. The greedy tenant could get any 410 or 503, and no body was read.
- **Fix.** `greed` now has slow text, SDK batches, padded, pipelined, half-closed and keyless requests, crowded hashes and large households.
  It allows 503 only once a call's time is up and 410 only after the heavy writes, checks sizes and counts, and looks up afterwards
  whether acknowledged links are there and refused ones are not. The new storm `batches` sends cuts as single requests, through checkpoints and a restart.
- **What it showed.** `batches` at full size had no error, and no node passed 1,259 MiB. For `greed`, see [what is open](greed-on-starved-machine.md).
  A full tenant whose own unlinks of unseen identifiers have used up its reserve cannot unlink again, so that check comes before those.
- **Test.** `GreedTest` runs both in short. It writes too little for a checkpoint.
