# Her first email was held, and a gift's recipient took its place

**Found** by a model testing the fifth edition, before its release. `L P1`, `E1 P2`, `L E1`, `L E2` gave her E2 and not E1.

**Cause.** [A fix](second-email-came-through-a-card.md) held every pair between two profiles with phones. So she had no email
when the gift came.

**Fix.** That fix is undone for a pair that gives a login its first email, unless one of its ends is the second phone.
Counting a held email as her first was considered. It would miss one that is held behind a card, and a recipient who comes
through a card or an introduction.

**Still open.** P2 joins her with that email, unconfirmed, as in 0.5.0. A wrong phone is the lesser fault than a wrong email
in place of her own. A cure would link the email and hold its pair with the phone, but no link splits a profile today.
`OpenSecondContactsTest.aSecondPhoneIsHeldThoughHerFirstEmailBringsIt`.

**Test.** `doubts.txt`, "A second phone does not keep her first email out" and the next.
