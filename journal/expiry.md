# Removing identifiers

## The problem

Nothing ever left a tenant, and the engine leaned on that in more places than the rules suggest. An event reads only the profiles of the identifiers that it names. Slices settle repeats without asking the home.
A reader took a missing identifier to have always been missing. An ID's record names its owner, and nothing led back. [Sweeps](sweeps.md) has what is around the engine.

## Held pairs

A held pair is counted at both ends, and those counts decide doubts, intact cuts and spared hubs. So removing one end must write the other's profile.

| Option | Why not |
|---|---|
| Remove at once and tidy the partners later, as an earlier, shelved form did | Until then the counts are wrong, so results would depend on when the tidying ran |
| Let an epoch fetch the held partners' profiles too | A blocked hub has no bound on those, and an epoch that was drafted earlier would lack the newest |

Instead the `expire` entry names the held partners. A held pair goes if both ends are named and one is due, and an identifier goes once it has none left. A hub takes many entries.
This departs from the plan, in which naming the identifier is enough. The difference shows in two cases.

- A link that comes between two entries for one hub keeps it alive without some of its held pairs, which it was about to lose anyway.
- A block or part that comes between the search and its entry makes a held partner that the entry does not name. The identifier then stays until the next sweep, which starts within 6 hours.

Seed 2303414 found the second case. A block at position 312 held a pair, the entry at 318 removed nothing, and an equal entry at 336 removed the identifier.
The checker took that for a redelivery that had changed a profile. It now notes which due identifiers an entry left, and lets an equal entry remove those and no others.
An erasure is sent by a user, so it cannot work this way without a search before it.

Partners beyond a member's list are found by the walk of the pair table that old retractions need anyway. That also covers those which earlier editions never listed.

## Retractions

A retraction below a horizon is ignored when it is read, so the moment at which a sweep frees its record changes no result. One that is above must outlive its identifier. The ends used to tell whether a pair can have a
record, but an identifier that has come back knows nothing. So a new pair of a type with a horizon is always looked up.

Removed pairs no longer count towards the block for too many partners. Counting them would have put a record of holds on every login whose cookie has expired. The counts of logins, emails and phones never fall.

## Repeats below a horizon

A slice settles a repeat before the home knows which horizon applies to it. Sending such links back through the rules would have needed their profiles. But what is left of a repeat is a repeat, so the home only
takes the left-out members off the marks that it sends. An epoch keeps the horizons with which it began, since a restored one makes its write sets again.

## IDs

Each member lists the IDs that redirect to it, and its removal frees their records. The other option was a daily walk of the ID table, with two more reads for each ID and a new kind of entry.
A list stops at 32, so that a storm of cuts and joins cannot swell a profile. The records beyond that, and those from before the upgrade, stay, and answer 410 because their owner is gone.
An ID without a record has ended if its number was given out and the tenant has removed something. So in such a tenant an ID from a history that a restore lost may get 410 in place of 404.

## Reads

A slice may be ahead of a read's position, and its lack of an identifier now proves nothing about earlier positions. For a tenant that expires, the answer is as of where the slice is. If slices differ, the home is asked when
the last removal was. During a sweep such a read is therefore overtaken more often. Other tenants' reads are as they were.

A reader learns that a tenant expires from the home's publications. I first assumed that the time between the policy and the first removal would be enough for that. The simulator showed a reader with a publication 300 ms old
that dated a removal back. Now the epoch that raises the first horizon goes to every slice, and each turns older views away, as it does after losing a range.

## Unsure links

These counted as seen 30 days before their time, so that a fast clock cannot make a hub look slow. With an expiry of 7 days, today's cookie would have gone at once, and a redelivery would have brought it back. Only logins and emails,
which never expire, still count that way. For older records the marks of a member's links count as sightings too. An identifier from before the upgrade that has no link, and was last named by an unsure one, [could go up to 30 days early](bugs/lone-cookie-expired-early.md).

## What went wrong

Splitting a small giant into twins copies it first, which closed the holes that a removal had just left and renumbered the members under the search. Both the comparison with the naive model and the simulator found it. A removal now makes no twins.

An unblock that still waited for repair outlived its identifier, and retried the pairs of the same value when that came back. A removal now withdraws it.

A sweep of a quiet tenant missed identifiers in seeds 2400227 and 3008249 at ccf5bff4. Dropping a held pair saves the partner's profile too. If the giant line has been lowered since that was last saved, it moves to the giants, which the walk had finished.
A sweep now walks the giants once more at its end.

## Measured

| For a tenant without expiry | Before | After |
|---|---|---|
| `RulesBenchmark traffic 100000`, bytes an identifier | 75 | 75 |
| The same, steady traffic, ns an event | 628 (496 to 652) | 622 (518 to 760) |
| The same, backfill, ns an event | 1,720 (1,563 to 1,961) | 1,940 (1,728 to 2,478) |

The times are medians of six passes of the rules alone, in two alternating runs on a machine that was heavily overloaded. "After" also has the other changes to the rules of the same day. They do not show that the cost is under 3%, and a backfill may be dearer.
Where every person has one former ID, `MemoryBudgetTest` gives 93.06 bytes an identifier, so its limit rose from 93 to 94. A former ID takes about 4 bytes.

## Open

Later, [erasure](erasure.md) closed the horizons after a loss, the check of the archive, the metric, the planted bugs and drills and seed 11, which was a fault of the restore.

- `simulate --expiry replay 11` failed with a retry that "was not due", in a restored copy. A removal had made room in a profile whose earlier split seems to have been still waiting for repair. The plan allows that retry, and the checker allows it only for
  10 seconds after the split. It is not known whether the restore or the checker is wrong. Later changes may have moved it to another seed.
- A waiting split names one member of its piece. If that member is removed and comes back before repair runs, the held pairs of its new profile are retried if they could link. No run has shown this. [Marking members](bugs/removal-passes-on-retry.md) has since closed it.
- Lookups of many identifiers, some unknown, might pause a spread tenant's writes during a sweep. None of 2,000 does in `SweptLookupsTest`, on simulated nodes.
- The barrier at the first horizon has no test of its own. `simulate --expiry` found the need for it in one seed of 40.
- The remembered times of links from fast clocks are never freed.
- Erasure can use `Splitter.remove`, `ProfileStore.remove` and `Claims.drop`. But `Claims.drop` forgets a pair's earlier retraction, and so needs a floor that covers the pair's mark.
