# Her first email was held, and a gift's recipient took its place

**Found** by a model testing the fifth edition, before its release. `L P1`, `E1 P2`, `L E1`, `L E2` gave her E2 and not E1.

**Cause.** [A fix](second-email-came-through-a-card.md) held every pair between two profiles with phones. So she had no email
when the gift came.

**First fix.** A pair that gave a login its first email was excepted. P2 then joined her unconfirmed, and a later exception
for doubts let any split give her a stranger's held card.

**Fix.** Both exceptions are gone. The login's history notes that an email was held apart from it, whichever pair of its
profile was held. From then on a first email needs confirming too, also through a card or an introduction, unless it is the
login's match. Phones have such a flag too.

**Cost.** A customer with two phones waits for a confirmed link or a later day. So does the next email or phone of one who
has sent a gift and then lost her own. A revert does not clear the flags. A flagged login takes up to three more bytes.

**Test.** `doubts.txt`, from "A second phone is held though her first email brings it", and
`RevertRetriesTest.theRevertOfACookieRetriesNoStrangersCard`.
