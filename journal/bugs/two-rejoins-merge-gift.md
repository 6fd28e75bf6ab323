# A gift that was sent while the buyer was blocked merged its recipient

- **Found by** a model testing the changes to the rules. Another, testing the first fix, added the loyalty number.
- **It showed** in three ways: a login and its email were both blocked, and the login was rejoined first; only the email was blocked; or the gift named the buyer's loyalty number or browser while her login was blocked.
- **Cause:** a block parts the login from its email, so the gift looked like a first email.
- **Fix,** in `BlockedBuyers`:
  - An unconfirmed email for a blocked login is in doubt if that login already has a held pair with an email. It then does not link to what the block cut from the login, and the login's new partners in that event are in doubt too, so a rejoin does not bring it back through them.
  - A login counts the emails that blocks have cut from it. While it has such a one and no other, a new email is a second email.
- **Rejected:** doubting all of the event's pairs, or any email that follows a blocked one. Either splits everybody who passes through a blocked placeholder. What a block cut is limited to the few who came before it.
- **Cost:** those few, and a customer who gives a new address of her own during her block, need a confirmation. A browser that she first used for a gift meanwhile does not come back with the rejoin. `RightPeopleTest`'s figures did not change. Cuts by earlier releases are not counted.
- **Test:** `BlockedBuyersTest`, from `aGiftFromABlockedLoginStaysApartThoughTheLoginIsRejoinedBeforeItsEmail` on.
