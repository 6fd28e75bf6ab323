# A till's login merged its returning customers

- **Found by** a model testing the fix for [invitations](bug-invitations-shatter-sender.md), which caused it.
- **It showed** as five strangers' emails in one profile, after a month of receipts that each had the till's login and an email. A placeholder loyalty number did the same.
- **Cause:** emails in doubt made a hub only together with as many browsers, and receipts have none. So the till was never blocked, and a customer's visit on another day confirmed her email as the till's.
- **Fix:** another day confirms nothing in an event that names an identifier with 20 emails, in doubt or in its profile. And 100 emails in doubt make a hub without browsers, if they came over more than two days and at over 2 a day.
- **Cost:** somebody who has sent 19 invitations must confirm a new address of her own. One who sends 100 within seven weeks may be blocked, unless they go out at once.
- **Still open:** until the block, or for good at a slower till, its first email and a few customers' phones share its profile, and emails that are sent as confirmed join them.
- **Test:** `SecondEmailTest.aCustomerWhoComesBackToATillIsNotConfirmedByTheDay`, `aTillThatMeetsNewEmailsDayAfterDayIsBlocked` and `anAddressBookThatIsInvitedAtOnceBlocksNobody`; for what is open, `UnnoticedHubsTest.aSlowTillKeepsItsCustomersPhonesApart`, expected to fail.
