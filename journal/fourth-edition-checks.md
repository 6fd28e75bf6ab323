# Checking the fourth edition of the rules

## The problem

The fourth edition changed nearly every rule, and the project had two naive models of them: one in Java, and one in TypeScript
for the promise check. Each had its own checker. The TypeScript pair was not run in CI, so a change of the rules broke it
unnoticed, and both had to be rewritten. And a model that is written from the same prose as the system shows only that two readings agree.

## The model

The Java model was rewritten from the design's executable statement, a Python prototype that is not part of the project. It shares no code with
that or with the system. The two were compared once, on logs from `Households`:

| | |
|---|---|
| Logs | 16,668, of 60 events each, under random policies with every value of `weak_joins`. Repair ran at once in two thirds of them, and late in the rest |
| Events | 1,000,080: 643,661 links, 89,854 blocks, 90,596 unblocks, 63,833 unlinks, 63,776 retries, 31,726 releases, 16,634 parts |
| Repair's entries | 441,513: 428,801 retries, 11,475 parts, 1,237 blocks. Each step had to be the same, in order |
| Compared after each entry | The status; profiles and IDs; each pair's mark, reason and five flags; each member's match and two flags. Redirects at each log's end |
| Differences | None |

The prototype has no hashes, vendors' types, versions or changes, so the comparison says nothing of those.

`Households` plays many short logs, where `TinyWorld` plays one long one. An introduction needs identifiers without a past, and in a small world every browser is soon contested for good.

The model now has repair too, so `RulesAgainstModelTest` compares the system's entries with its own, in order. It no longer has the first edition.
Keeping that would have meant a second statement of what the upgrade derives from old records. Old logs are held to their stored digests instead.

## Stories

The design came with 100 stories outside erasure and expiry. They are now tables in `graph/src/test/scenarios`. The format listed all profiles after
each row, which no one can read for a story with 500 cookies, so a row may now leave them out and `expect` a few facts. The results' cells were computed
by the prototype, not recorded from the system.

A *twin* is a story whose events have a second reading with the opposite right answer. `IndistinguishableTest` held eight such readings as tests that were expected to fail.
A test that can never pass guards nothing, so each is now a scenario that pins the chosen result and names its twin, and the manual lists them.

| Deleted | Now covered by |
|---|---|
| `IndistinguishableTest`: a guest's ID, a guest's phone | Fixed. `retractions.txt`, `weak-pairs.txt` |
| Its email after a placeholder, second gift and lying sender | Twins in `doubts.txt` |
| Its invented logins | `thefts.txt` for a confirmed email. Without confirmation it is the kiosk of `hubs.txt` |
| Its restamped link and merged-away ID | Twins in `retractions.txt` |
| The two failing tests of `UnnoticedHubsTest` | Two tests there: the listed fillers' hashes, and the slow till's remedy |
| The upgrade from the first edition in `RulesAgainstModelTest`, and its households | `UpgradeTest` and `ReplayTest`; two tests on `Households` |

## Accuracy

`RightPeopleTest` with `-Didgraph.firstSeed=101`: ten seeds of 5,000 shoppers under the default policy, in percent of people.

| Habits | Merged | Split | With a wrong phone |
|---|---|---|---|
| Typical, 0.4.0 | 0.025 | 6.736 | 0.016 |
| Typical, now | 0.012 | 6.734 | 0.010 |
| Harsh, 0.4.0 | 0.169 | 13.274 | 0.037 |
| Harsh, now | 0.086 | 13.270 | 0.014 |

A hundredth of a percent is half a person for each seed, so the typical rows rest on few cases. These shoppers always give a phone together with an email, so they show
neither most of the gain in phones nor the cost to senders that name phones alone. The test's bounds were 0.3% and 13%, and are now 0.4.0's score for its seed, plus half a point of splits.

## One checker

| Option | Verdict |
|---|---|
| Rewrite both models | The second found normalisation and HTTP faults, but those come from its clients, not from its model |
| Keep the TypeScript verdicts that need no model, and call Java for the rest | Two checkers remain, each with its own notion of freshness and delivery |
| **Hand the whole record to Java** | Chosen. The clients write JSON lines, and `idgraph check --recorded` judges them |

The checker gained the verdicts that it lacked: what a write key is told, the list of held pairs, a feed that ends early, redeliveries that change something, and repair.
`testkit.recorded` has those about HTTP: statuses, timeouts, calls that had to be served, pages, positions ahead or gone, policies and lost histories. The clients still normalise
identifiers by their own code. The forged records still have to be noticed, and there are three more.

Repair is asynchronous, so its entries cannot be predicted. The checker asks the model after each entry what is due. An entry must have been due at some time, and whatever has stayed due
must be done by the end. The old verdict that a retry takes nothing from a rejoin went with `--rejoin`. The order of retries is checked exactly in `RulesAgainstModelTest`.

## `--rejoin`

With `auto_repair` on, the option is accepted and does nothing, so that scripts keep running. Sending its retries beside repair's would have raced with them, in another order.

## A wrong guess in the repair verdict

Its first form took an unblock's retries to be the pairs that were held at the unblock. The first run on real nodes failed at once, since repair takes those that are held
when it searches, as the prototype does when repair is late. The verdict now allows a pair that was held at the search, with no blocked end, if one of its ends was ever unblocked.
The same record, of 161,706 log entries with 35,748 automatic retries, 3,914 blocks and 427 parts, then had no finding. Judging it took a minute on 3 cores.

That was too loose, and [has been replaced](review-promises.md#the-repair-verdict).

## The shoppers and their habits

`RightPeopleTest` runs a simulated year of 5,000 shoppers through the rules. A person is *merged* if their profile has
somebody else's login or email, *split* if their own lie in several profiles, and has a *wrong phone* if it has somebody else's. These are means of ten seeds, in percent, for typical and for harsh habits:

| Policy | Merged | Split | Wrong phone |
|---|---|---|---|
| Default | 0.01, 0.09 | 6.7, 13.3 | 0.01, 0.01 |
| `confirm_emails` off | 2.2, 4.3 | 6.1, 12.1 | 0.22, 0.38 |
| `hashed_emails` off, though hashes are sent | 0.01, 0.09 | 12.4, 20.8 | 0.01, 0.01 |

The shoppers' habits are assumptions. *Harsh* doubles each.

| Habit | Typical |
|---|---|
| People who share a tablet; who use a second address as guests | 10%; 8% |
| Account holders who open a second account; who change their email | 3%; 5% |
| Orders with a login that name a gift's recipient; guests' orders with a mistyped email | 3%; 1.5% |
| Newsletter clicks that are by a friend; that carry a hash | 2%; 50% |

```sh
./idgraph test -pl graph -am -Dtest=RightPeopleTest -Dsurefire.failIfNoSpecifiedTests=false -Didgraph.firstSeed=101
```
