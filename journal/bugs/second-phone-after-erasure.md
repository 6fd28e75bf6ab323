# A friend's phone joined a person who had been erased

Simulator seed 45126 found a retry that the rules applied and the model held. Its log shrinks to this: an email and a phone are linked and unlinked, the email's person is erased by her login,
the two are linked again, and the email comes with a second phone. That pair was held, but not marked as doubted. So once the first phone was blocked, a retry merged it.

`Doubts` skipped its look at the email's links if the email's history counted no phone. An erasure clears the history but keeps the retraction, so the returning pair was not counted again.
`Doubts` now looks whenever the profile has a phone. The history's other uses are part of the rules, and the model has them too. `ErasureTest` has the case.
