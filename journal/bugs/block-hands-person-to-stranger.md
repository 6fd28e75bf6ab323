# A block gave a customer to whoever shared her tablet (partly open)

- **Found by** a model testing the rules, and by others testing each fix.
- **It showed** from links alone. Ann's invitations got her login blocked. Automatic repair then retried Bob's held claim to her tablet, Bob got her email and phone, and `unblock --rejoin` could not undo it.
- **Cause:** the block took the login out of the profile, which lifted the holds that this login had caused. A block of her email did the same. Yet lifting them is the whole point of blocking a placeholder, and the events do not say which of the two an identifier is.
- **Three fixes that fell short:**
  1. Only the cut between a login and an email counted. But her email may be linked only with her browser, or she may have only a phone.
  2. Every cut from a login counted. A placeholder login's thousand visitors could then never join their own logins once they gave an email or a phone.
  3. They counted in profiles of up to 64 members. That left out customers with many browsers, blocked emails and guests, and still split the visitors of small placeholders.
- **Fix:** ask what there is to hand over, not how large the profile is. When a login or an email is blocked, a piece that has something personal at that moment waits for its person: no weak identifier joins it to another login, email or such piece. A bare browser waits for nobody, whatever it gains later. A type of which the profile has over five is a crowd's, which bounds the visitors who wait.
- **Compared** in `BlockedTown`, with seed 1. The first two columns are people merged in 1,000 households; in the second, 30% of the blocked give a phone on the tablet meanwhile. The others are visitors split, by the size of their placeholder; 30% give it an email, a phone or a card.

  | Rule | Merged | Merged, new phones | Split of 2,000, by tens | Of 2,000, by forties | Of 4,000, by 400s |
  |---|---|---|---|---|---|
  | 0.3.0 | 812 | 988 | 32 | 50 | 82 |
  | The third fix | 164 | 300 | 486 | 539 | 59 |
  | Every cut from a login or an email counts | | 116 | 812 | 812 | 904 |
  | Personal pieces, without own types | | 276 | 300 | 263 | 115 |
  | Personal pieces, with any number of an own type | | 158 | 507 | 470 | 331 |
  | **Personal pieces, up to five of a type** | 0 | 158 | 507 | 386 | 115 |

- **Cost:** a visitor who gave a placeholder one of the at most five emails, phones or cards in its profile joins her own login only by a link that is not weak, a `release`, or a new try after the cut pair is retracted. That is more splits than in 0.3.0. Blocking a login or an email searches its profile, unless that is a giant. `RightPeopleTest`'s figures are unchanged.
- **It caused two bugs,** which a model testing it found:
  - One visitor's phone made all 199 others at a kiosk wait, since the search went on through the kiosk's device to every cookie. It now stops at the first member that is linked with the blocked identifier, whose pair is enough to keep the piece. The table is from before that. See `WaitingPiecesTest.andThoseAtAKioskWhereAnotherGaveAPhone`.
  - [Her own claim is held too, and forgotten](rejoin-leaves-room-for-stranger.md).
- **Her new phone:** what an event gives under the blocked login or email now [reserves its profile](rejoin-leaves-room-for-stranger.md) until the rejoin. That took the second column from 158 to 18, and left the others as they were. It holds for three identifiers, and only if the block cut 1 to 64 links. So it keeps up to three more visitors of a small placeholder from their own logins, and none of one that is large or was blocked in advance.
- **Still open.** In each, a placeholder gives the same events and needs the other answer:
  - A phone or email that she first gives on a bare tablet goes to whoever signs in there, if the event does not name what is blocked, or the block cut no links or over 64. So can a login that she first gives under her blocked email.
  - Her bare tablet can gain a stranger's email during the block. If her own was never linked with her login, the rejoin may bring his first.
  - If the block is of her phone or browser, what was tied to her only through it goes to whoever claims it, as a kiosk's guests must.
  - In a giant, only the cut between a login and an email counts.
- **Why no rule closes the first and third** without opening another. Rules see only the log, and each has a twin with the same events under other names, in which the link is right and a test demands it:

  | Open case | Its twin |
  |---|---|
  | A phone on her bare tablet | A placeholder's visitor gives a phone, then signs in: `theFewVisitorsOfABlockedPlaceholderJoinTheirOwnLoginsToo` |
  | A block that cut no links, or over 64 | The same under a placeholder that was blocked in advance, or late: `fewVisitorsWhoStillComeUnderABlockedPlaceholderAreKeptApart`. This one is a choice: reserving there too would split three visitors of every placeholder |
  | A block of her browser | A kiosk's guest signs in elsewhere: `aBlockedKioskFreesAllItsGuests` |

- **Four attempts at the other two failed,** since each adds wrong merges of its own. They ran on seeded households of two or three, with second emails, cards and several blocks, and half of them with unlinks, plain unblocks and a placeholder too. About a fifth are merged under today's rules, with or without a block's help.

  | Attempt | Households | Merges gone | New merges | Splits gone | New splits |
  |---|---|---|---|---|---|
  | A rejoin first tries the pairs that parted a person | 60,000 | 4 | 8 | 5 | 11 |
  | The same, only among a login's pairs | 160,000 | 10 | 5 | 8 | 29 |
  | The first login under a blocked email reserves its profile | 60,000 | 11 | 1 | 0 | 8 |
  | The same, only if that login is alone | 160,000 | 8 | 2 | 1 | 9 |

  The bare tablet may have gained her own email, and the waiting piece a stranger's. A reservation may hold her own link to the tablet, which the next stranger then takes. The last three remove more merges than they add, so they are the ones to try if that trade is accepted.
- **No fix** for blocks from before 0.4.0: nothing stored says what a piece had when it was cut, and counting all their cuts is the second fix again. `unblock --rejoin` and a new `block` mend one.
- **Tests:** `BlockedTownTest`, `HouseholdsTest` and `WaitingPiecesTest`. The cost, the earlier block, and each open case but the giant have tests that are expected to fail.
- **Settled** by [the fourth edition](../fourth-edition-checks.md), whose scenarios replace the tests above. No browser hands over anything personal now, so nothing has to wait (`blocks.txt`). What a stranger claims directly during the block stays his, as it must for the visitor of a placeholder. [The manual](../../docs/concepts.md#what-the-rules-cannot-know) states it as a rule.
