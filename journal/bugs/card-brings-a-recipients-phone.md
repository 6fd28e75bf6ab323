# A card brought a gift recipient's phone

- **How it showed.** Ada's own phone is held, because it is Bob's too. Her card has met a recipient's phone, which Cy has also sent a gift to. A link of her login and her card then gave her the recipient's phone.
- **Cause.** A login counts its phones, but does not list them. The rule took the card's phone for the one that she had named if any login had named it.
- **Fix.** The 39 bits that hold a login's or an email's match were unused in a phone's history. Under the sixth edition they name the first login that was paired with the phone, and a revert of that pair clears them. The card's phone passes only if that login is hers. Repair already reads a phone's whole history, so no message changes.
- **Rejected.** A list of phones in each login is a new record. Holding every such phone holds two right links: a card with the very phone that was held as `shared`, and her first email and phone after a block of her login.
- **Cost.** One more varint for each phone that a login has named. Those two right links are held if another login named her phone first, or if she named it before the upgrade.
- **Tests.** `OpenSecondContactsTest.norOneThatAThirdLoginHasNamed` was expected to fail, and two new tables in `doubts.txt` failed before the fix. `norOneThatSheHadNamedInARevertedLink` covers the revert.
