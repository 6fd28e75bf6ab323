# After a bad link is retracted, a guest's ID names the stranger

- **Found by** a model testing the rules.
- **It showed** when a guest's profile gained a new email, and lost it again.
- **Cause:** a new identifier keeps the ID and becomes its owner, and in a split the ID goes with the owner.
- **No fix:** the same events are a sign-up on a shared browser, where the ID has been shown for the account and must stay with it. Giving a new ID at each sign-up, with a redirect, would serve both, but breaks the promise that a new identifier never changes an ID, on which programs rely.
- **Test:** `IndistinguishableTest.aGuestKeepsHerIdWhenABadLinkToANewEmailIsRetracted`, expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. Fixed as proposed above: a new owner brings a new ID, and the old one redirects (`retractions.txt`).
