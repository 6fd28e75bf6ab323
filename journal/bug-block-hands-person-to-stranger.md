# A block gave a customer to whoever shared her tablet

- **Found by** a model testing the rules.
- **It showed** from links alone. Ann's invitations got her login blocked. Automatic repair then retried Bob's held claim to her tablet, Bob got her email and phone, and `unblock --rejoin` could not undo it.
- **Cause:** the block took the login out of the profile, which lifted the holds that this login had caused. A block of her only email did the same for a guest with an email. Bob's next link would have done it without repair.
- **First fix:** for `shared`, a profile still has a login that a block cut from one of its emails, and an email that a block cut from its login. A model testing that fix got round it: her email may be linked only with her browser, or she may have only a phone.
- **Second fix:** a login that was cut from any member counted, unless only cookies and devices were left. A model testing that one found a new bug: a placeholder login's thousand visitors could never join their own logins once they gave an email or a phone, or if their browser had a vendor's type. Nor could the users of a kiosk that had been unblocked.
- **Fix:** the cut pair records whether it parted a person: it joined a login and an email, or its login was blocked in a profile of up to 64 members. Only those count, until the pair is linked again or retracted.
- **Cost:** the visitors of a placeholder login that is blocked while it is that small, and who give an email or a phone, join their own logins only by a `release`, or by a link with their email. `RightPeopleTest`'s figures are those of 0.3.0.
- **Still open.** A blocked login and a placeholder give the same events, so each of these is also a repair that frees a placeholder's customers:
  - A guest's email goes to the piece with her tablet and phone, if her own email lies in another.
  - A bare browser goes to whoever signs in there, and a phone that she gives there while she is blocked follows it.
  - Two blocked customers' pieces join at their tablet.
  - In a profile of over 64 members, only a piece whose email was linked with the login itself is kept for her.
- **Also open,** found by a model testing the last fix, and not tried yet:
  - Blocks from before 0.4.0 keep nobody's place, since their cuts were not counted. `unblock --rejoin` and a new `block` mend that.
  - If the block is of her email, phone or browser, a piece that was tied to her login only through it goes to whoever claims it.
- **Tests:** in `RejoinTest`, from `aBlockHandsNobodyToWhoeverSharesTheirTablet` on. The cost, and open cases with a guest, a large profile, an earlier block and a blocked email, have tests that are expected to fail.
