# `subject` hid the retracted pairs of somebody who had returned

- **Found by** a model testing the new list of retracted pairs.
- **It showed** as an empty list when an end of the pair had once been erased, and had come back.
- **Cause:** floors outlive a return. The rules stored a retraction under a hash if an end had a floor, and the search left such ends out too.
- **Fix:** both ask whether the end is still erased, the rules since the fifth edition. A retraction that a floor covers is dropped as before.
- **Wrong guess:** that the search alone was at fault. With only that fixed, the case failed as before.
- **Cost:** somebody who returns before `ConcealSearch` has passed sees her former retracted pairs until then, and keeps those that are dated after her erasure. A pair that is already under a hash has no text to list.
- **Test:** `RetractionsOfReturnedTest`.
