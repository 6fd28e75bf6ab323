# Two rejoins merged a gift's recipient with the buyer

- **Found by** a model testing the changes to the rules.
- **It showed** when a login and its email were both blocked, the customer sent a gift, and the login was rejoined before the email.
- **Cause:** a blocked login is alone in its profile, so the gift looked like its first email and was held without doubt. The first rejoin linked it, and the second brought the real email back.
- **Fix:** an unconfirmed email for a blocked login is in doubt if that login already has a held pair with an email. The event's other pairs are left as they were: doubting them would split everybody who passes through a blocked placeholder login.
- **Cost:** a customer's own new address, given while her login is blocked, needs a confirmation. Each new email for a blocked login reads its list of held partners, of 8 KiB at most.
- **Still open:** a gift that is sent while only the email is blocked links at once, and so may one that comes back with the buyer's browser at the first of two rejoins. These are the very events of a customer who replaces a blocked placeholder. A model testing the fix added a gift that names the buyer's loyalty number while her login is blocked.
- **Test:** `RejoinTest.aGiftFromABlockedLoginStaysApartThoughTheLoginIsRejoinedBeforeItsEmail`; and `IndistinguishableTest.aGiftThatIsSentWhileTheOwnEmailIsBlockedStaysApart` and `aGiftThatNamesALoyaltyNumberWhileTheLoginIsBlockedStaysApart`, expected to fail.
