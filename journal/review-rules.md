# A review of the fourth edition

A model that had not written the rules tested them. Its verdicts are model-labelled. It fixed [one wrong merge and its siblings](bugs/gift-returns-with-new-card.md), and found no other.

## The manual

It predicted 20 of the design's stories from `docs/concepts.md` alone, and all rightly. It had seen the results of 20 others by then. The page was hard in these places, which are rewritten:

- It did not say whether a link's earlier pairs count when its later ones are tried.
- The limits, on which the first example rests, came 150 lines later.
- "In doubt" and "judged anew" each took three readings.
- Half of it was reference, which is now in `events.md` and `accuracy.md`.

## On real nodes

Three nodes shared four cores of a loaded machine. Each time is from one run.

| Trial | Result |
|---|---|
| Random logs of all ops over HTTP, against the design's prototype: 160 tenants before the fix, and 600 after it with the fix added there. 42,911 events, half on spread tenants. Repair ran after each event, late, or never | No difference in statuses, reasons, marks, profiles, IDs, redirects or 10,061 entries of repair |
| An `unblock` of 40,000 links, with the home's leader killed or paused for 3 s | Whole in 1.9 to 7.1 s, with the same ID. Each pair was retried once, in order |
| A `block` that frees 20,000 cookies with two claims each, likewise | 4.1 to 6.3 s, and the older claim always won |
| 20,000 parts, likewise | 0.7 to 3.0 s, and one entry for each |
| 590 parts a second on a spread tenant, whose logins and emails come apart | Repair kept up. Writes took 18 ms at the median and 70 at p99, against 22 and 48 without parts |
| Paging 20,000 held pairs of one identifier, 8 times, while others were added and retracted | No lasting pair was missed or listed twice |
| An `unblock` with 300,000 held pairs | 13 s whole and 19 s spread. A part beside it took 0.3 s, but **an unrelated retry waited 12 and 17 s** |
| Splits of a profile with a member that has 300,000 held pairs | Each reads them all, so other retries waited 6 s |
| `--rejoin` with `auto_repair` off, 24 random stories | The same profiles as repair gives. A repeat changed nothing |
| 26 tenants of 0.4.0, with blocks, holds, giants and unrepaired splits, killed and upgraded | Nothing changed for 65,197 identifiers but by the repairs that were owed. Native events in order and shuffled, Segment events and CSV files changed nothing when sent again |

## Scripts of earlier bugs

Of 34 that concern the rules, 26 hold. None of the others is a regression. The first four hold again with the change given.

| Bug | Why it ended | Change | The project's test |
|---|---|---|---|
| A rejoin undoes another block | Every `unblock` now rejoins, so the tablet is Ann's again before the step in question | `auto_repair` off | `EverydayCommandsTest.aRejoinLeavesAloneWhatAnotherBlockCut` |
| A repeated rejoin | The same | The same | `RejoinCommandTest.failsIfAnEarlierRunHasLeftPairsWaiting` |
| A rejoin skips an odd value | It reads the command's remark as JSON | The same | `EverydayCommandsTest.aRejoinOnlyRetries…` |
| [A clean-up kills nodes](bugs/cleanup-kills-nodes.md) | A kiosk no longer joins 200 cards | No weak types | `BoundedCostTest.aTurnEndsSoonWhenEachUnlinkGivesAGiantANewId` |
| [Storms under the default policy](bugs/k17-storms-under-default-policy.md) | It showed on 0.4.0 too, and is a twin | | `doubts.txt` |
| [Invitations](bugs/invitations-shatter-sender.md) | Likewise: her own email is not confirmed | | `hubs.txt` |
| Pipelined order; an older unblock | They could not set themselves up on 0.4.0 either | | See [the earlier changes](changed-tests.md) |

## Changed tests

| Test | Verdict |
|---|---|
| `MemoryBudgetTest`, 93 bytes from 92 | Fair. Members store more, and the bound is within 1% of what it measures |
| `BlockedTownTest` | The splits are the design's. On the same kind of town the prototype splits 41 to 42% by default, and 22 in 400 under `weak_joins: any`. In 12% a login and an email are apart. But the default had lost its bound, so it has one again |
| The upgrade in `RulesAgainstModelTest` | Not fully replaced. Other tests show that an upgrade changes nothing, but only a few stories judged later events. `UpgradedAgainstNewTest` now compares 900 upgraded tenants with new ones, and fails if held partners are left out of the derived counts. It has no blocks or introductions from before the upgrade |
| The others in [the list](fourth-edition.md#tests-that-changed) | Their reasons follow from the rules. Their diffs were not read |
