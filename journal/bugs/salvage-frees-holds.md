# A salvage linked held pairs, and forgot what blocks keep

- **Found by** a model testing recovery.
- **It showed** after a salvage: a blocked login's phone went to the next person on her tablet, a gift became a first email, repair linked what a lifted block had cut, and two logins stayed together by a pair that had been held.
- **Cause:** holds were made again as links under a size limit of 1. That holds no pair within one profile, and gives a reason that repair retries. Blocks were made first, so they cut nothing.
- **Fix:** the pairs that parted a person are linked, and the blocks then cut them. Lifted blocks are made too, and lifted again once their pairs are held. A held pair within one profile is retracted, since no event can hold it.
- **Cost:** two more passes over each shard's pairs, and the block list in the heap of the node that salvages. Other pairs that a block had cut come back as held by it, so `unblock --rejoin` tries them as it does those.
- **Test:** `SalvageTest.whatWasHeldStillKeepsStrangersApart`.
