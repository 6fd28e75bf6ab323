# A write key can add to a person, and get an email blocked

- **Found by** a model reading the manual.
- **It showed** as a stranger's email in a customer's profile, and as a customer's email blocked after 20 invented logins.
- **Cause:** the rules believe every link.
- **No fix:** a lie has the same bytes as the truth. Ignoring `confirmed` from write keys would not help, as the same link on a second day confirms, and devices need no confirmation. Sparing a linked email from blocks would spare each placeholder, which its first login links too.
- **It can also probe** for customers, by the status `held`. Hiding that would break the promise that a hold is explicit, and the gaps between positions would still tell of repairs.
- **Test:** `IndistinguishableTest.aLyingSenderCannotAddAnEmailToACustomer` and `inventedLoginsCannotGetACustomersEmailBlocked`, expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. Plain invented logins no longer block a confirmed email, and no single link takes anything (`thefts.txt`). A lie still looks like the truth, and two links can now take an introduced email. [The manual](../../docs/api.md#keys) lists what a key can do.
