# Nineteen invitations got the sender's login blocked

- **Found by** a model testing the rules.
- **It showed** as a customer in four profiles, two of them her friends'.
- **Cause:** emails that the rules took for other people's counted towards the 20 that make a hub.
- **Fix:** each member counts its doubted emails. In a profile with a login they count only as far as it has as many other partners, and only if partners come at over 2 a day.
- **Rejected:** never counting them. A login that strangers share meets just such emails, and would have gathered a thousand browsers before its block.
- **Cost:** a shared login that meets under one stranger a day is not blocked for their unconfirmed emails. Someone who sends 19 gifts from 19 browsers in three weeks still is.
- **Test:** `SecondEmailTest.invitationsBlockNobody`, `norDoGiftsFromANewBrowserEveryFewWeeks` and `aLoginThatStrangersShareIsBlocked`.
