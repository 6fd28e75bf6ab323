# Nineteen invitations get the sender's login blocked

- **Found by** a model testing the rules.
- **It shows** as a customer in four profiles, two of them her friends'.
- **Cause:** emails that the rules take for other people's count towards the 20 that make a hub.
- **Open, after two failed attempts.** Both let [tills merge strangers](till-merges-strangers.md) whom 0.3.0 kept apart. A wrong merge is worse than a split, so they were undone.
  1. In a profile with a login, emails in doubt counted only as far as there were as many other partners, at over 2 a day. Receipts bring no browser, so a till was never blocked.
  2. Besides, 100 of them counted without browsers, unless they came within two days. Strangers still joined before the 100th, and a slow or a very busy till was never blocked.
- **Rejected:** never counting them. A login that strangers share meets just such emails, and would have gathered a thousand browsers before its block.
- **No fix that merges nobody.** Take a login with a first email and one browser, and 19 more emails from that browser. These are Ann's invitations, or a till with one terminal and its first 20 customers. The events can be the same to the last time stamp, so any rule leaves the same profile after both. It has three choices:
  1. Keep the login, the email and the browser together, and let them grow. Ann is whole, but at the till the first customer gets the next one's phone or card.
  2. Part any two of them, as the block does. The till is safe, and Ann is split.
  3. Keep them together, but link nothing more. Ann's next browser or phone is then split from her, since it is also the next customer's. And the till's login and terminal go on showing the first customer's email, which the block ends.

  So each rule splits her or merges strangers, and a wrong merge is worse. Waiting for more emails, or for a rate, only moves the point at which the two stories are the same. Only the sender knows, by leaving recipients out of links or by an `unblock` in advance.
- **Lessened:** the block [hands nothing that was known of her to somebody else](block-hands-person-to-stranger.md), so `unblock --rejoin` can undo it.
- **Test:** `SecondEmailTest.invitationsBlockNobody`, `norDoGiftsFromANewBrowserEveryFewWeeks` and `anAddressBookThatIsInvitedAtOnceBlocksNobody`, expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. She is spared while her own email is the only confirmed one (`hubs.txt`). With none confirmed she is still a till's twin. [The manual](../../docs/concepts.md#what-the-rules-cannot-know) states it as a rule.
