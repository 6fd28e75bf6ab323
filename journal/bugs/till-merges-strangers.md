# A till's login merged its returning customers

- **Found by** a model testing a fix for [invitations](invitations-shatter-sender.md), which caused it.
- **It showed** as five strangers' emails in one profile, after a month of receipts that each had the till's login and an email. A placeholder loyalty number did the same.
- **Cause:** emails in doubt made a hub only together with as many browsers, and receipts have none. So the till was never blocked, and a customer's visit on another day confirmed her email as the till's.
- **Failed attempt:** 100 emails in doubt made a hub without browsers, unless they came within two days. A second tester showed that strangers still joined by phones, by confirmed emails, by an early return, or before the profile had a login.
- **Fix:** the fix for invitations is undone, so emails in doubt count towards the 20 as in 0.3.0. One rule of the failed attempt stays: another day confirms nothing in an event that names an identifier with 20 emails, in doubt or in its profile.
- **Cost:** nineteen invitations get their sender blocked, as in 0.3.0. Once unblocked, she must confirm a new address of her own.
- **Test:** `SecondEmailTest.aTillKeepsNoCustomersTogether`, `aCustomerWhoComesBackToATillIsNotConfirmedByTheDay` and `aTillThatMeetsNewEmailsDayAfterDayIsBlocked`, and `UnnoticedHubsTest.aSlowTillKeepsItsCustomersPhonesApart`.
