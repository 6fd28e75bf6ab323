# Concurrent senders grow a hub that cannot be blocked (open)

- **Found by** a model testing [the fix for bursts](block-passes-memory.md#a-hub-that-grows-in-a-burst) on real nodes.
- **It shows** when twelve senders link cookies to one long identifier until they get 429, on nodes of 128 MiB. The hub's `block` then gets 429 too, in four runs of four. With one sender it passed in two of two. A neighbour still wrote, and no node died.
- **Cause,** by reading: the reserve is weighed from the links that have been applied. Those that are admitted and still queued count only by their own bytes, and their held pairs would need far more.
- **Not attempted:** it was found after the last fixes of the round.
- **Test:** `MemorySharesTest.soCanOneThatSeveralSendersGrewAtOnce` is expected to fail.
