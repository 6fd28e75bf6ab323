# Retracting her first email let a card's second one in

**Found** by a model testing the fifth edition. After `L E1`, `K E2`, `L K` (held) and `unlink L E1`, repair gave her E2. A
block of E1 did the same.

**Cause.** Only a link from a login or email to the second email put its pair in doubt. The retry of any other saw one email.

**Fix.** In the fifth edition each pair that is held as `unconfirmed` is in doubt from then on, if either profile has a
login. Doubting them all failed: a guest's card must take another email once a placeholder is blocked.

**Cost.** If the first email was a placeholder, or is reverted, the card waits for a confirmed link or a later day, as a
direct pair does. A pair that the fourth edition held gets its doubt only when it is next held.

**Test.** `doubts.txt`, "Retracting her first email does not let a card's second one in" and the next.
