# A block gave a customer to whoever shared her tablet

- **Found by** a model testing the rules.
- **It showed** from links alone. Ann's invitations got her login blocked. Automatic repair then retried Bob's held claim to her tablet, Bob got her email and phone, and `unblock --rejoin` could not undo it.
- **Cause:** the block took the login out of the profile, which lifted the holds that this login had caused. A block of her only email did the same for a guest with an email. Bob's next link would have done it without repair.
- **First fix:** for `shared`, a profile still has a login that a block cut from one of its emails, and an email that a block cut from its login. A model testing that fix got round it: her email may be linked only with her browser, or she may have only a phone.
- **Fix:** a login that was cut from any member counts, unless only cookies and devices are left. That ends when the cut pair is linked again or retracted. Counting it for those too was rejected: the visitors of a placeholder login could then never sign in at their own browsers.
- **Cost:** a customer whose email or phone was in the profile of a blocked placeholder login joins her own login only through a strong identifier, not through a browser. `RightPeopleTest`'s figures did not change.
- **Left as it was:** a login that claimed her email itself does join it, and a bare browser goes to whoever signs in there. So does a guest's email, if the block cut hers from the browser alone. These are the repairs that free the customers of a placeholder, event for event, and the last is [a guest on a shared browser](bug-strangers-under-default-policy.md).
- **Tests:** `RejoinTest.aBlockHandsNobodyToWhoeverSharesTheirTablet` and `norSomebodyWhoIsKnownThroughTheTablet`.
