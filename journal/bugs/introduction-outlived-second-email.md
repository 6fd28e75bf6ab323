# A guest stayed in a customer's profile after her own email had come

**Found** by a model testing the rules. A browser introduced Ada's login to a guest's email. Her own email then came on that
browser, first plainly and then confirmed, and the guest stayed. Without the plain link he was parted.

**Cause.** Only a new pair that was not in doubt contested a browser. Her own email looked like a gift, and its confirmation
made no new pair.

**Fix.** In the fifth edition any second email contests, as the manual always said. A held pair that the fourth edition let
pass contests when it is next tried. Contesting only at the confirmation would have passed the case, but a shop that
never confirms would keep the stranger for as long as her own email is held.

**Cost.** A gift on her browser now parts an email that only that browser tied to her, until a link names both. Two
scenarios in `thefts.txt` demanded the opposite, and now demand the part. [The fifth edition](../fifth-edition.md) has the
measurements.

**Test.** `weak-pairs.txt`, "A guest's email leaves though the customer's own first comes unconfirmed", and
`UnknownHistoryTest`.
