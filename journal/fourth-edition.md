# Building the fourth edition of the rules

[Checking the fourth edition](fourth-edition-checks.md) has the model, the stories and the accuracy. This is about the engine.

## The problem

Under 0.4.0 a browser could join any two personal things, so a guest's phone went to the customer whose browser she used. Waits, reservations and
rejoins were patched around blocks, and a dozen known wrong answers came from them. The new rules were stated as a program that walks whole
profiles and reads any pair. The engine can do neither: a profile may have 250,000 members, and an event of a spread tenant reads only its
identifiers' profiles and the records of its own pairs. Each decision below turns a walk or a foreign read into something stored.

## Old logs

The first three editions are frozen in `graph.legacy`. Only `Rules` refers to it, to choose by the tenant's edition. What both need, which is loading,
merging, splitting and saving, moved to `graph.draft`, since packages may not form a cycle. The old forms of records stay in `profile` and `state`, because the new rules read them.
`ReplayTest` has three more checksums, of 20,000 events each around blocks, made by the code of 0.4.0.

The upgrade writes nothing. A profile takes the new form at its first link, cut or retry: counts, `contested` and matches are derived, and its ID is made to follow the new owner.
A repeat on an old record takes the full path once. Letting it stay on the fast path would have made replicas differ, since one that keeps a large profile as bytes always takes the full path.

## Where the state lives

| State | Chosen | Rejected |
|---|---|---|
| A link's flags | The four spare bits of a packed edge. The new packed form has up to 63 members, which frees the first byte to name it | A byte for each edge: 1.8 bytes an identifier for a typical person, and a second array on the fast path |
| Counts, flags and match | One varint a member, with the low bits of each count first, and the match as a difference of ages. The benchmark's tenant went from 73 to 74 bytes an identifier | Counting neighbours at each try |
| `intact` | Each member keeps the position from which its cuts are intact, and the pair keeps the position of its cut. A merge clears the members' positions, and only if a tally says that one is set | A flag in the pair's record. A merge would have to rewrite records that it has not read |
| The retraction of a pair that stands again | A second entry under the pair's key, named by a keyed hash, and a flag on the pair | Dropping it, as 0.4.0 did. An old confirmed link would then confirm a pair that was retracted after it |
| Owners and first emails | The oldest member of each role, found when first asked for | Keeping them on every unpacking |

A repeat confirms in place, on slices too. The slice works out "a later day" when it applies the marks, so overlapping epochs need no new check. The rules must see a confirmation only
if the pair was once retracted, or an end is crowded or waits to be parted. One bit of the record says so.

Erasure and expiry have room: members keep their seen times, ages are never reused, and a member's counts are stored behind a bit mask that can grow. The count of identifiers is still also the next age, so removal needs a second counter.

## Finding every held pair

0.4.0 listed a member's held partners in its profile, and dropped the list at 8 KiB.

| Option | Verdict |
|---|---|
| Never drop the list | A placeholder with millions of partners becomes one huge record on the home's heap |
| Write each full list as a page | Nothing can be removed from a page that the event has not read, so pages fill with stale names, which erasure would have to find |
| One entry for each partner, in numbered pages, with the page's number in the pair's record | Chosen. Both adding and removing are blind writes |

A member lists 512 bytes, where it was 8 KiB, since every event that names a blocked placeholder copies that list. Page numbers start again only when all pages are empty, so a member with one lasting hold and much churn has empty pages to read.
Lists that 0.4.0 had dropped are still found by a walk of the pair table, until those pairs are linked or retracted.

## Repair

The order of retries decides who wins, so it must hold across steps. The leader gathers all that are due over several bounded steps, and only then logs them. Nothing of that is replicated: a new leader starts again from the tasks, which leave the home's queue
only after their last retry. Past 24 MiB, or about 125,000 retries, it makes several passes and keeps the first of what is left in each. That is quadratic for millions.
Blocks and parts go first, but only those that were waiting, so that a stream of contests cannot starve the retries.

The queue no longer overflows into a sweep. A piece that holds only pairs with blocked identifiers is not queued, which is nearly every piece of a hub.

On three real nodes that shared four cores of a loaded machine, once each, from the `unblock` until the profile was whole:

| Links that the block had cut | Whole tenant | Spread over three shards |
|---|---|---|
| 50,000 | 2.2 s | 2.9 s |
| 240,000 | 8.4 s | 11.6 s |

## Departures from the design

- A hub is judged at the end of the event, and not when repair runs. Repair then needs no flags from the slices. The two agree whenever repair keeps up.
- Vendors' types rank as browsers for owners. Otherwise a shared `ga_client_id` would own a guest's ID.
- Cuts from before the upgrade do not end another cut's `intact`, and old held confirmations do not count against sparing. Their members never counted them.
- An `unlink` without a date still counts as at the pair's mark.

## Cost

`RulesBenchmark`, alternately on a loaded machine, in nanoseconds an event. The noise is as large as most differences.

| | 0.4.0 | Now |
|---|---|---|
| Backfill of 200,000 people | 1,330 to 1,710 | 1,570 to 2,170 |
| Steady traffic | 480 to 640 | 540 to 700 |
| A repeated link | 190 to 200 | 180 to 240 |
| A hub's new held pair | 2,050 to 2,730, and 201 bytes | 2,780 to 3,370, and 233 bytes |

A profile of the new code shows table misses at the top, as before.

## Wrong guesses

The default 60 seeds agreed with the model at once, and 900 seeds found two differences. I had assumed that only a new pair can leave a contested identifier with a provisional link. If emails are weak, an old pair can introduce one too, so a confirmation must look as well.
And with `hashed_emails` off, I had let an email's other spelling end every doubt, where it should end only the one about a second email. 2,500 seeds then agreed.

## Tests that changed

| Test | Change, and what covers the harm |
|---|---|
| `WaitingPiecesTest` | Now `BlockedCustomersTest`. Nine of its eleven expected failures pass. Where a browser alone had joined a phone or a card, the link now names both, or a `release` joins them |
| Its `aStrangerWithTheFirstClaim…`, `aVisitorWhoGaveAPlaceholderHerPhone…` and `theFewVisitors…` | Deleted. They are twins that the rules decide the other way, and the scenarios pin them |
| Its three tests of reservations | Deleted with the mechanism. `herSignInDuringTheBlock…` and `andAStrangersDoesNotTakeIt` cover the harm |
| Its `aBlockOfBothHerLoginAndEmail…` | It still forbids the merge. The bare tablet now goes to the guest |
| `BlockedBuyersTest`, with a new card | It showed [a bug](bugs/gift-returns-with-new-card.md), and passes since that was fixed. A new phone was added |
| `BlockedTownTest` | Nobody is merged, as before. Splits are bounded under `weak_joins: any`, since 41% of these visitors stay split by default: only a browser ties their phones and cards. One bound rose from 12 to 26 in 400, probably because a second phone is now in doubt |
| `SecondEmailTest`, the till | The day's confirmation no longer looks for a crowd. The test checks that repair has blocked the till by then |
| `OlderEventsTest`, `RepairAfterUnblockTest` | An `unblock` now rejoins. The stranger claims the phone directly, since a browser could not take it anyway |
| `RepairTest`, `SweepCostTest`, `RejoinTest` | No sweep is expected, and five expected failures pass |
| `EntrySizeTest` | The heavy profile is the third edition's. A new test bounds the plan under the fourth |
| `MemoryBudgetTest` | 93 bytes, from 92. It measures 92.08 |
| `BoundedCostTest`, giants in `RulesAgainstModelTest` | They set a policy under which their giants still form |

## Cost on whole nodes

`idgraph bench --rate 100000 --warm-up 30 --seconds 30`, three nodes on 32 otherwise idle cores, in alternating runs with answers checked. The later commit also has the log's digest and the
comparison of replicas, and no archive was set. So these are the changes together, and the difference is within the spread of the later runs.

| | 0.4.0 | c7c49cef |
|---|---|---|
| Server CPU for an event, µs | 27.0, 27.6, 27.6 | 27.8, 30.0, 26.5 |
| p99 to acknowledge, ms | 311, 720, 284 | 399, 329, 242 |
| p99 to look up, ms | 22, 43, 27 | 39, 25, 28 |
