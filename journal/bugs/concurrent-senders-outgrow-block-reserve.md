# Concurrent senders grow a hub that cannot be blocked (open)

- **Found by** a model testing [the fix for bursts](block-passes-memory.md#a-hub-that-grows-in-a-burst) on real nodes.
- **It shows** when twelve senders link cookies to one long identifier until they get 429, on nodes of 128 MiB. The hub's `block` then gets 429 too, in four runs of four. With one paced sender it passed in two of two. A neighbour still wrote, and no node died.
- **Cause,** by reading: the reserve is weighed from the links that have been applied. Those that are admitted and still queued count only by their own bytes, and their held pairs would need far more.
- **One sender is enough,** as a second model found on simulated nodes of 20 MiB. Batches of 100 or 250 links stop by 11,900 cookies, and the block fits. Batches of 500 or 1,000 reach 12,000, and it is refused.
  `aStarThatGrewInOneBurstCanBeBlocked` sends batches of 1,000, and passes only because its block follows at once, probably before the star is weighed again. Two seconds later it gets 429.
- **Not attempted:** it was found after the last fixes of the round.
- **Tests:** `RoomForBlocksTest.soCanOneThatSeveralSendersGrewAtOnce` and `soCanOneThatItGrewInLargeBatches` are expected to fail. `soCanOneThatOneSenderGrewInSmallBatches` is their control.
  `oneThatTheyGrewPastItsRoomIsRefusedAndLeavesRoomForANeighbour` demands that the refusal is safe, and must go with a fix.

## The control passed by luck

`soCanOneThatOneSenderGrewInSmallBatches` came and went with unrelated commits, which shifted its seeded timing. So "batches of 100 or 250 fit" above was wrong.

- **Cause.** A burst brought the next survey forward after a 32nd of the tables' bytes, here about 1,000 links. Their reserve is over twice their bytes, and a hub can overshoot by only about 700 links before its block no longer fits.
- **Fix.** The survey comes after an eighth of the room that is left, but not before a 256th of the tables. A node with a quarter of its tables free surveys as before.

| Seeds 1 to 20 | Blocks refused before | After | Largest star before | After |
|---|---|---|---|---|
| Batches of 250 | 9 | 0 | 12,251 | 11,751 |
| Batches of 100 | 2 | 0 | 12,101 | 11,501 |

The test keeps its seed and has six more of those that failed. Large batches and several senders are still open.
