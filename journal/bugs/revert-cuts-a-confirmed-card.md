# A revert cut a confirmed card for good

- **Found by** a model testing the fix in [revert-welds-strangers.md](revert-welds-strangers.md) on real nodes. No release has it.
- **It showed** when a confirmed pair of a login and a card, linked during a wrong merge, stayed held after the revert, whatever links came later.
- **Cause:** a `hold` had every pair judged as if a block had delayed it. That rule holds a card that brings a second email, even if it is confirmed.
- **Fix:** a `hold` does so only if an end of the pair was ever blocked, which the blocklist remembers.
- **Not built:** a flag on the linked pair, which would be exact. A packed record has no bit left.
- **Cost:** two lookups in the blocklist for each `hold`.
- **Left open, and [fixed later](revert-guessed-the-earlier-state.md):** a block that was lifted before the pair came counts too. The result is a split, which a `release` mends.
- **Test:** `RevertStoriesTest.aConfirmedCardThatWasNeverBlockedStays`.
