# A crowded slot stopped a tenant's widening for good

- **Found by** a model testing spread tenants.
- **It showed** after 1.7 million hashes that began alike: the move stopped before their slot, and was tried again without end.
- **Cause:** a move guessed each step's width from the steps before, and copied the step whole. After a stretch of empty points one step took in the whole slot, which no entry of the log can hold.
- **Fix:** a step gives up once it passes the move's byte limit, and is tried narrower. Within a slot the points come from a keyed hash, so nobody can crowd one.
- **Cost:** none measured. A step that gives up has copied about 1 MiB in vain.
- **Test:** `EntrySizeTest.aCrowdedSlotMovesInSteps`.
