# Repair leaves one person at each placeholder apart from their own email

- **Found by** a model reproducing the known issues.
- **It showed** when the `kiosk` and `placeholder` storms ran under the default policy, which they had been switched away from.
- **Cause:** the first to sign in at a placeholder has it for an email, so their own is held as a second one, and stays so after the block.
- **No fix:** a buyer who gave a till's address and then sends a gift makes the same events, and a wrong merge is worse than a split. A confirmed link, or one on a later day, joins the email. The storms run under the default policy again: an email may be apart only while it is alone and held as `unconfirmed`, and only one person at each placeholder may be without any.
- **Test:** `IndistinguishableTest.anOwnEmailThatCameAfterAPlaceholderJoinsOnceThatIsBlocked`, expected to fail, and `StormsTest`.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. It is a gift's twin (`doubts.txt`). [The manual](../../docs/concepts.md#what-the-rules-cannot-know) states it as a rule.
