# Nineteen invitations get the sender's login blocked

- **Found by** a model testing the rules.
- **It shows** as a customer in four profiles, two of them her friends'.
- **Cause:** emails that the rules take for other people's count towards the 20 that make a hub.
- **Open, after two failed attempts.** Both let [tills merge strangers](bug-till-merges-strangers.md) whom 0.3.0 kept apart. A wrong merge is worse than a split, so they were undone.
  1. In a profile with a login, emails in doubt counted only as far as there were as many other partners, at over 2 a day. Receipts bring no browser, so a till was never blocked.
  2. Besides, 100 of them counted without browsers, unless they came within two days. Strangers still joined before the 100th, and a slow or a very busy till was never blocked.
- **Rejected:** never counting them. A login that strangers share meets just such emails, and would have gathered a thousand browsers before its block.
- **No fix that merges nobody:** a login, a first email, and 19 more emails from one browser are also a till with one terminal and its first 20 customers. Leaving it unblocked leaves the first customer in the till's profile, with every phone and browser that comes later. That rules out waiting for three emails or phones. Blocking at the next linked partner would merge nobody more, but the sender's next browser is such a partner, so it only puts off her split.
- **Lessened:** if her email is linked with her login, the block no longer [hands her to somebody else](bug-block-hands-person-to-stranger.md), so `unblock --rejoin` can undo it.
- **Test:** `SecondEmailTest.invitationsBlockNobody`, `norDoGiftsFromANewBrowserEveryFewWeeks` and `anAddressBookThatIsInvitedAtOnceBlocksNobody`, expected to fail.
