# A guest stayed in a customer's profile after her own email had come

**Found** by a model testing the rules. A browser introduced Ada's login to a guest's email. Her own email then came on that
browser, first plainly and then confirmed, and the guest stayed. Without the plain link he was parted.

**Cause.** Only a new pair that was not in doubt contested a browser. Her own email looked like a gift, and its confirmation
made no new pair.

**Fix.** In the fifth edition a pair in doubt contests when it is tried as confirmed, or with both ends in one profile.

**Failed attempt.** At first any second email contested. [That gave her a gift's recipient](gift-replaced-introduced-email.md).

**Still open.** The guest stays while her own email is held, which ends with a confirmed link or one on a later day. A
confirmation that does not name the browser leaves him there until a link names her email and that browser again. The events
are those of a gift after a true introduction. `OpenSecondContactsTest.anUnconfirmedSecondEmailUndoesAnIntroduction`.

**Test.** `weak-pairs.txt`, "A guest's email leaves though the customer's own first comes unconfirmed", and
`UnknownHistoryTest`.
