# Two seeds stall (open)

- **Found by** `simulate seeds 20000 --from 51000000` at ebb8a2e2. The other 19,998 passed, as did 3,000 drills from 51100000 at 6b5c7538.
- **Seed 51010613:** a purge does not end. Clocks had been up to a day apart, and five nodes later say that too few clocks confirm their time.
- **Seed 51017732:** shards 2 and 3 answer nowhere a minute after healing. A node had lost its replicas beside an absent one. `status` had stopped listing those shards as stalled.
- **Neither was traced, and no fix was tried,** as they came after the round's last change to the product.
- **Tests:** `SimulationTest.aPurgeEndsAfterClocksWereFarApart` and `everyShardServesAfterADiskWasLostBesideAnAbsentNode` are expected to fail.
