# The sixth edition: take the hold

## The problem

Eight known wrong merges came from three guesses: a browser's only login and only email are one person's, an email that
comes on two days is hers, and a login whose email is away may take the next one. Each patch to them had brought another
bug. A wrong merge is silent and a hold is explicit, so this edition drops the guesses from the defaults.

| Change | Ends |
|---|---|
| A new tenant has `weak_joins: none` | A guest's email, a stranger's login or a colleague joined by a browser or phone |
| Under `first`, a block of an introduced login or email holds the profile's provisional pairs | [An introduction made final during a block](bugs/browsers-weld-an-introduction-during-a-block.md) |
| A later day confirms nothing | A second gift joins its recipient |
| A login that has named an email or phone takes no other unconfirmed | [A recipient takes the place of a blocked or lost contact](bugs/holds-that-keep-no-place.md) |
| A revert distrusts every match beside a wrong pair, and takes confirmations back | [Two merges that outlived a revert](bugs/revert-keeps-the-ranges-confirmations.md) |

## What each change gives alone

`RightPeopleTest` could not see these rules: it merged nobody under the fifth edition. Its shop now has guests on a
customer's browser (2% of guest orders), people who send all their gifts to one friend (10%, at five times the rate), and
logins that never come with an email (10%). The harsh shop doubles each share. All shares are assumed. These are means of
seeds 1 to 10, of 5,000 people each, in % of people. The single changes were switched in a throwaway build.

| Rules | Typical: merged | split | Harsh: merged | split |
|---|---|---|---|---|
| Fifth edition | 0.101 | 7.40 | 0.643 | 14.61 |
| Only no introductions | 0.047 | 13.40 | 0.434 | 25.10 |
| Only no later day | 0.053 | 9.70 | 0.206 | 18.54 |
| Only no other contact | 0.101 | 7.40 | 0.643 | 14.61 |
| Only the block's holds | 0.101 | 7.40 | 0.643 | 14.61 |
| Sixth edition with `first` | 0.053 | 9.70 | 0.206 | 18.54 |
| Sixth edition | 0.000 | 15.67 | 0.000 | 28.96 |

The shop has no blocks, reverts or placeholders, so it measures neither the gain nor the cost of the third and fourth rows.
It confirms nothing, so every change of address is a split. The cost of dropping introductions is about 0.6 times the
share of logins that never come with an email, which makes it a property of the sender.

A wrong guess: guests alone would show introductions. With guests and gifts but no such logins, turning introductions off
changed no figure (0.070 and 6.83; harsh 0.538 and 13.26), since a login that has named an email is never introduced. There
the later day was everything: 0 and 9.51, harsh 0 and 17.96.

The decision was made on another model, of 15,000 shoppers whom these tests had not met, run on release 0.5.1. Its last row
imitates the rule by putting a year's events on one day. It has merged, then split:

| Rules | Typical shops | Harsh shops |
|---|---|---|
| 0.5.1's defaults | 0.032, 12.0 | 0.21, 26.4 |
| No introductions | 0, 12.2 | 0.11, 26.8 |
| Nor a later day's confirmation | 0, 13.4 | 0.08, 28.2 |

## Options

**The later day.** The first patch stopped only held pairs from being confirmed, and left the quick path alone. But a linked
pair's flag counts too. It spares a login from being blocked as a hub, so a till whose first customer came twice was
spared, and it lets a pair pass when a revert or a part has it judged anew. So no path confirms by the day now.

A slice applies a settled repeat without knowing its tenant's edition. The home therefore sets a spare bit in the
mutation, which it never does under the fifth edition. A slice judges repeats by the newest edition, which accepts the
fewest, so a tenant under the fifth only sends its first confirmations through the epoch.

**Another contact.** A login counts the emails and phones that it was ever paired with, but not which. The first patch held
any phone that came by her email or card once she had named one. That held two right links: a card with the very phone
that had just been held as `shared`, and her first email and phone after a block of her login. An email can be told by the
login's match, but a phone has none. The second patch held such a phone only if she had named more phones than its profile
has, which let a card bring a recipient's phone while her own was another login's. The third took one phone that she had
named for the one that comes if any login had named that one. Now [the phone remembers its
login](bugs/card-brings-a-recipients-phone.md).

A held phone is flagged, as a held email is. Otherwise the next login to send a gift to her number would take it.

**The block.** Holding the blocked end's provisional pairs as `shared` would hide them from `unblock --rejoin`, which
retries only what a block held. They are held as `blocked`, but not as cut, so they are judged anew. The cost: an introduced
email does not return to a login that has named another since.

## The fifth edition stays

`ReplayTest` pins it with checksums of six random logs with reverts, erasures and upgrades, which the jars of 0.5.1 made.
`ScenarioTest` plays each table under the fifth edition too. The model knows only the sixth.

A held pair that a later day confirmed under the fifth edition has the same flag as one that a sender confirmed, so it stays
confirmed (`aRecipientOfTwoGiftsFromBeforeTheUpgradeStaysOut`, expected to fail).
