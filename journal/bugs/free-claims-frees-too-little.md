# `revert --free-claims` left the rightful pairs held

- **Found by** models testing the rules and the operator's tools.
- **It showed** in two ways. Ada's own email, which came after a stranger's, stayed held. So did the owner's pair with an alias that the revert had detached.
- **Cause:** the option only left out the revert's doubts, and relied on repair. Repair tries no pair of an alias, and cannot lift a doubt.
- **Fix:** the revert retries those pairs itself, in the order in which they came. For a login's own pair with an email or a phone, the seventh edition works the doubt out again.
- **A wrong first try** took the earliest held pair for the earliest claim. A model testing the fix got wrong merges in 4 of 2,000 random stories: Ann's own link to an alias had come while the wrong pair had it in her profile, so it was neither held nor in the effective log. The revert now reads the whole log, and frees no pair that an earlier link rivals. The next such model found one more in 6,500, where another login's held claim to the email had come first.
- **Still open:** a pair that brings an email through a card keeps its doubt, since the retry does not say whose link it was. So does her email if a gift is held beside it, and until a second run if her alias is. These are splits, and the last has a test that is expected to fail.
- **Tests:** `RevertRetriesTest.itDoesIfTheClaimsAreFreed`, `butNoGiftBesideHerOwnEarlierEmail`, `aFreedAliasGoesToItsOwner` and the four after it.
