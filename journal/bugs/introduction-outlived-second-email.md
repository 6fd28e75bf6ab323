# A guest stayed in a customer's profile after her own email had come

**Found** by a model testing the rules. A browser introduced Ada's login to a guest's email. Her own email then came on that
browser, first plainly and then confirmed, and the guest stayed. Without the plain link he was parted.

**Cause.** Only a new pair that was not in doubt contested a browser. Her own email looked like a gift, and its confirmation
made no new pair.

**Fix.** In the fifth edition a pair in doubt contests when it is tried as confirmed, or with both ends in one profile.

**Failed attempt.** At first any second email contested. [That gave her a gift's recipient](gift-replaced-introduced-email.md).

**Second fix.** The guest still stayed while her own email was held. Any second email now contests again. The held email keeps
its place, and an introduced login or email takes no other unconfirmed, even through a card. So no recipient gains by the part.
`OpenSecondContactsTest.anUnconfirmedSecondEmailUndoesAnIntroduction` shows it.

**Cost.** A gift on her browser parts her from an email that was only introduced, until a link names both. Her erasure then
only lists it as a held partner. Three scenarios of `thefts.txt` had forbidden that part, and now demand it.

**Test.** `weak-pairs.txt`, "A guest's email leaves though the customer's own first comes unconfirmed", and
`UnknownHistoryTest`.

**Second reader.** Another model checked the two changed demands against the manual of 0.5.0.

- It says that an introduction is undone when its browser meets a second email. The three scenarios had demanded the opposite. They still forbid
  each merge that they forbade.
- It says that an introduced email needs confirming before another login takes it. `ManyHeldPairsTest.aSplitThatAPartOvertakesStillHasAllItsPiecesRetried`
  had another login's card take one unconfirmed. Its pair is now confirmed, with the same demands, and the next test has the old events and forbids the merge.

**Third fix.** That reader also found that a second phone in doubt still contested nothing, which only a caveat in the manual excused. It does now, so the fifth edition has no such exception left.
The same part already followed from `P2 C` alone. A gift that names a second phone now has the cost above. See "So it does at a second phone that comes unconfirmed" in `weak-pairs.txt`.

**It caused a split,** which a model found on real nodes. After `L C`, `E P1 C` and `E P2 C`, a plain `L E` was held, since E brought a phone and L had had one held. An introduced match now passes that, as the next scenario shows.
So it can bring a phone that it gained after P1 was retracted. Her own `L P3` still waits for confirming, and so does a card with another email after a reverted introduction, which 0.5.0 let join: `RevertRetriesTest.soDoesOneThatHerCardBrings`, expected to fail. That is kept, since the same rule keeps a gift's recipient out.
