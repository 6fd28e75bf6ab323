# A gift from a blocked login joins her through a new card (open)

- **Found by** a test of 0.4.0, which failed under the fourth edition.
- **It shows** when a customer's login is blocked, and one plain link names it, a friend's email and an identifier of an own type that she had not used. After the `unblock`, the friend's email is in her profile.
- **Cause:** the card's pair with the login is held as `blocked`, so the card is not known, and its pair with the email is not in doubt. Those two link, as a blocked placeholder's guest must. The retry of login and card then meets no limit. A new phone or browser is held as `shared` instead.
- **What it would take:** a blocked subject's new pair with a strong own type would be in doubt if the same link's pair with an email is. A placeholder's guests would lose nothing. It changes the statement of the rules, so the model must change with it.
- **Test,** expected to fail: `BlockedBuyersTest.norWithANewCard`.
