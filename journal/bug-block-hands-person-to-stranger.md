# A block gave a customer to whoever shared her tablet

- **Found by** a model testing the rules.
- **It showed** from links alone. Ann's invitations got her login blocked. Automatic repair then retried Bob's held claim to her tablet, Bob got her email and phone, and `unblock --rejoin` could not undo it.
- **Cause:** the block took the login out of the profile, which lifted the holds that this login had caused. A block of her only email did the same for a guest with an email. Bob's next link would have done it without repair.
- **Fix:** for `shared`, a profile still has a login that a block cut from one of its emails, and an email that a block cut from its login. That ends when the cut pair is linked again or retracted.
- **Cost:** the first customer at a blocked placeholder joins her own login or email only through a strong identifier, not through a browser. `RightPeopleTest`'s figures did not change.
- **Left as it was:** a login that claimed her email itself does join it, and a piece without her email goes to whoever claims it. These are the repairs that free the customers of a placeholder login, event for event.
- **Still open,** found by a model testing the fix: her email may be linked only with her browser, and then the block cuts no pair of a login and an email. Not tried yet: counting a cut login at any member, for profiles that have an email. It would keep more of a placeholder's customers from their own logins, which has to be measured.
- **Test:** `RejoinTest.aBlockHandsNobodyToWhoeverSharesTheirTablet`, and `norSomebodyWhoseEmailCameThroughTheTablet`, expected to fail.
