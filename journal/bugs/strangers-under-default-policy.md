# A guest on a shared browser, or the recipient of two gifts, is merged

- **Found by** a model reading the manual.
- **It showed** in 0.02% to 0.17% of the simulated shop's people.
- **Cause:** a phone on a customer's cookie is taken for hers, and an address that comes on two days for her own.
- **No fix:** those are also the events of a customer who checks out without signing in, and of one who has a new address. To hold the first would split everybody whose browser links before their login does. To hold the second would leave every change of address split for senders that cannot confirm.
- **Checked again:** the two stories of each kind have the same identifiers, flags and times, and results depend on the log alone. No waiting time parts them either: a guest may follow a logout by a second or a month, and so may the customer herself. Only the sender knows, and can say so by renewing the cookie or leaving the recipient out.
- **Test:** `IndistinguishableTest.aGuestOnABrowserThatKeptItsCookieIsNotTakenForTheLastLogin` and `aSecondGiftOnAnotherDayDoesNotJoinTheRecipient`, expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. A browser no longer brings a guest's phone, and a guest's email leaves once the browser is contested (`weak-pairs.txt`). The first email on a login's own browser, and an address on two days, are twins of her own (`weak-pairs.txt`, `doubts.txt`). [The manual](../../docs/concepts.md#what-the-rules-cannot-know) states it as a rule.
