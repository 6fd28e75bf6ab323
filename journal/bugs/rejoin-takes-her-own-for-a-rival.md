# A rejoin took her own login or email for a rival

- **Found by** a model testing [the fix for a block of both](block-both-then-rejoin.md), which caused it. No release has it.
- **How it showed.** Ann's login and then her email were blocked, and both rejoined. Her phone and cookie stayed `shared`, also on retries and later links. So did her browser after a plain `unblock` of her email. And a placeholder email that stayed blocked spoiled the later rejoin of her phone.
- **Cause.** A profile knew only that it waited for *an* email, so any email in the other profile counted as a rival.
- **Fix.** A member's list of held partners now has the reserved ones first, and then the cut ones. So the rules can ask whether the other profile has the very email that is awaited. Also, a piece that waits for the pair itself, or a phone that is alone, may return to a profile with another email, since the awaited one may be a placeholder.
- **Rejected.** Reading the pair's record: a spread tenant's rules have only the records of the event's own pairs. Sparing every pair for which a piece waits, in both directions: a tablet that a further block leaves bare can bring a stranger's email. See `RejoinTest.soIsOneWhoTookHerTabletOnceItWasBare`.
- **Result.** Of `HouseholdsTest`'s 2,000 households, those split by a block of the login, the email and both went from 42, 17 and 116 to 42, 17 and 71. The merged ones are 31, 8 and 53, as before.
- **What remains.** A login that still waits for a placeholder email does not get back a changed piece that has her own. A member with over about 450 held pairs lists none, so it takes any email for a rival. Both need a `release`. Sparing a piece that has only grown [makes wrong merges](rejoin-leaves-split.md).
- **Tests.** `RejoinTest.herOwnLoginAndEmailAreNoRivals` and the four after it. `norOneOfAPieceWithHerOwnEmailThatHasChanged` is expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. Fixed for whatever was linked before the block (`blocks.txt`). After a placeholder a browser brings no other email, since that is a guest's twin (`weak-pairs.txt`).
