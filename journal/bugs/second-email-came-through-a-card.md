# A gift card brought a friend's email

**Found** by a model testing the rules. `L E1`, `E2 K`, `L K` gave Ada the friend's email. With the card's two links in the
other order it was held.

**Cause.** `Trial` asked for a confirmation only if one of the pair's own ends was the email or phone.

**Fix.** In the fifth edition it asks whenever both profiles have an email, or both a phone. [A pair that gives a login
its first email](held-first-email.md) is excepted, so a second phone can still come with that email.

**Cost.** A customer and a card that each have an email or a phone already now wait for a confirmed link or a later day.

**Test.** `doubts.txt`, "A second email is held when the card had it first" and the next. The naive model has the same rule.
