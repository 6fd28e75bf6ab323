# A sweep split a profile that it had yet to reach

**Seen** in simulator seed 64003415 at 6b5f4f4d: a quiet tenant's sweep ended, and seven overdue `account:` identifiers were left.

**Cause.** An `expire` entry names a due identifier with its held partners, and the rules remove everything named that is due
and of the entry's type. A blocked `account:10` had held pairs with `account:9` and `account:12`, which were links of a
chain of 87 accounts in another profile. Removing them split that chain before the walk got there. One piece got a new
key behind the walk. The next sweep, six hours later, would have found it, but the sweep had logged that it was complete.

The first guess was a giant that was lifted and lowered between two pages. Printing each page's profiles ruled it out.

| Option | Why not |
|---|---|
| The rules remove only the member, never a partner | A new form of entry, and the walk of the pair table relies on either end going |
| Walk until a pass finds nothing | Doubles every sweep, and an identifier that the rules keep on purpose would make it endless |
| **Walk again if an entry may have split a profile with unnamed due members** | Chosen |

That is so when a member has a held partner of its own type, when a profile did not fit one page, or when the pair table was
walked early. A second walk that finds nothing ends the sweep, and there are at most four. Other tenants pay nothing.

`ExpiryTest.aProfileThatTheSweepItselfSplitsBeforeReachingItIsSwept` fails without the change, and the seed passes with it.
