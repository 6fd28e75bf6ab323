# A held pair stayed confirmed by a later day

- **Found by** the model that made the sixth edition.
- **It showed** after an upgrade from level 2. A gift's recipient whose held pair had come on two days joined the giver once the hold's reason went.
- **Cause:** a later day and a sender set the same flag.
- **Fix:** such a pair is taken as unconfirmed if it was held before level 3, and is in doubt or has marks of two days. A confirmed link marks it as known.
- **Cost:** a sender's true confirmation of such a pair must be sent again.
- **Tests:** `OpenSecondContactsTest.aRecipientOfTwoGiftsFromBeforeTheUpgradeStaysOut`.
