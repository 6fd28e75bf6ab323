# A doubt outlived its cause, and a gift's recipient took her email's place

- **Found by** a model testing the fifth edition.
- **It showed** in two ways. A card that was held for a second phone stayed held once it had her first email. And her email or card stayed held after the wrong email before it was reverted. The next gift then joined.
- **Cause:** a doubt was for good.
- **Failed attempts:** a doubt did not hold a card that brought a first email, and a revert had the doubts beside its wrong links judged anew. Both [merged strangers](revert-freed-a-gift.md), and are removed.
- **Fix:** her email stays held, but [keeps its place](held-first-email.md), so no gift joins.
- **Still open:** she is split until a confirmed link or one on a later day, as in 0.5.0.
- **Test:** `doubts.txt`, and `RevertRetriesTest.noGiftTakesThePlaceOfHerEmailThatAWrongOneHeld`. `herOwnEmailThatCameAfterAWrongOneJoins` is expected to fail.
