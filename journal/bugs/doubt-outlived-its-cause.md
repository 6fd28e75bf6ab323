# A doubt outlived its cause, and a gift's recipient took her email's place

- **Found by** a model testing the fifth edition.
- **It showed** in two ways. A card that was held for a second phone stayed held once it had her first email. And her email or card stayed held after the wrong email before it was reverted. The next gift then joined.
- **Cause:** a doubt was for good.
- **Fix:** a doubt does not hold a pair of two cards or logins that gives a login its very first email. A revert retries the pairs that were held beside its wrong links (`HeldSince`), and its ID has their doubt judged anew. It leaves those whose profiles have been unlinked, parted or blocked since, and [some others](revert-freed-a-gift.md).
- **Cost:** a revert reads the log from its range once more.
- **Still open:** of two claims that a wrong link held, repair takes the one with the lower mark before the revert can retry them. A held pair does not keep when it first came.
- **Test:** `doubts.txt`, and `RevertRetriesTest.herOwnEmailThatCameAfterAWrongOneJoins`.
