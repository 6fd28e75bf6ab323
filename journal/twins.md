# Faults of the rules that have a twin

Model-labelled. Each row has two histories with the same events, which need different results. A rule sees only the events, so it fails one
of them. `L` is a login, `E` an email, `P` a phone, `K` a card and `C` a cookie.

| Events | One history | Its twin | The rules serve |
|---|---|---|---|
| `L C`, `E C` | Her own email | A guest's | The first, until C meets somebody else |
| `L E1`, then `L E2` on two days | Her new address | Two gifts | The first |
| `L C`, `E1 C`, `L E2 C` | E1 is hers, and E2 gets a gift | E1 is a guest's, and E2 hers | The first. Otherwise any one link takes her email |
| `L P1`, `E P2`, `L E` | Her two phones | P2 is a recipient's | The twin, by a hold. It was the first until the verdicts below |
| One email with eight new cookies a day | A reader who clears them | A filler at a till | The first |
| `L E1 K`, `block E1`, `E2 K` | E1 was a placeholder | E1 is hers, and E2 a friend's | The first, as the block says |
| `L` with 20 unconfirmed emails | A till | A customer who invites friends | The first, and split the twin |
| `L E1`, `L E2`, `block E1` | E2 gets a gift | E2 is hers | The first, and split the twin |
| Any link from a write key | The truth | A lie | The first |
| `L P`, `unlink L P`, and P's old ID is read | The reader got it for P's owner | The reader has taken it for L's | The first. The twin would leak L's data |
| A suppressed `E`, then `L E C` | She has a new account | A stranger sends her a gift | The first, and drop the twin's link with the status `erased` |
| `login:visitor` | A chosen name | What all visitors get | The twin, as for `login:nil`. It was the first until the verdicts below |
| A cookie of 0.2.0 with one old link | It was seen alone yesterday, which 0.2.0 did not keep | It was not | The first, and expire the twin late |

## Trying the other choice

Four rules were turned round, and `RightPeopleTest` ran five seeds of each kind of shop.

| Rule | Merged, typical and harsh | Split |
|---|---|---|
| As it is | 0.012% and 0.053% | 6.9% and 13.5% |
| A later day confirms nothing | The same | 9.6% and 18.2% |
| No introductions | The same | As it is |
| An email in doubt contests its browser | The same | As it is |
| A second phone holds her first email | The same | As it is |

The first change only splits more. The shop's traffic says nothing about the other three. The last two were built earlier, and each
[gave a customer a gift's recipient](bugs/held-first-email.md). Without introductions, every customer of a sender that never names a login and
an email together is split, which `weak_joins: none` offers.

## Verdicts of a second model

A second model, which had not written the above, tried to refute each argument. It asked whether the histories differ in anything, and whether a hold or a split serves both.

| Fault | Verdict |
|---|---|
| A second phone comes with her first email | Refuted. A hold serves both, once the held email [keeps its place](bugs/held-first-email.md). Fixed |
| A stranger's held card brings a first email | Refuted and fixed in the same way |
| An expired browser forgets its only user | Refuted. The logs differ, and the objection was only [memory](bugs/expired-browser-introduced-strangers.md). Fixed |
| `login:visitor` | Refuted. Leaving it out splits one customer and merges nobody. [Fixed for some more values](bugs/models-and-foreign-fillers-linked.md), but no list is whole |
| Two systems in one file | Refuted for files with [names](bugs/import-ignored-names.md). Without them the bytes are those of second emails, and a refusal would stop ordinary files |
| A stranger signs in on a guest's tablet during a block | Stands. The block plays no part: `E P`, `L P` is any introduction. His held sign-in is more evidence that he is she, so a rule that held him must hold all, which is `weak_joins: none` |
| `L C`, `E1 C`, `L E2 C` | A split would serve both, and no recipient could now take the place. Not built: each gift would part her from her email, for good if her sender never names both, and her erasure would then miss it. The manual promises otherwise, and `thefts.txt` pins that |
| Two gifts on two days | Stands. A hold splits 3 to 5 more people in 100, and takes away a confirmation that the manual promises |
| A slow filler, a lying sender | Stand. The only hold that serves is of every link |
| Invitations, placeholders, `login:nil`, a suppressed email, an old ID | Stand. The rules already take the split, and the other choice merges or leaks |
| A link that a suppressed filler had dropped | No twin, since the floor tells the histories apart. Not built: gateways would have to pass old links' fillers on, and the rules leave them out on their fastest path. Refusing all such links would refuse older files. What counts late is a true link without its filler |
| An `unlink` that is resent after a loss | Stands, and needs no wrong clock. An unlink dated 2 can wait in a queue, arrive after a link at 3, and be acknowledged. If both are lost and resent in that order, the pair must end retracted. Those are the very events of [the other history](lookalike-events.md). The rules take the split |

## What old data does not say

The first edition counted a hub's retracted hashes of emails as partners of no type. Counting all of those as emails would block people with many retracted cookies.

A concealed retraction and the time of a link from a very fast clock are kept as hashes, since a redelivery can come at any time. They are needless only beyond a
horizon, and a hash does not say which type it has. Each concealed retraction goes with an unlink, whose ID is kept for ever anyway.

Without a horizon none of these can be freed, since each is all that tells two histories apart:

| Record | With it | Without it | The same link then comes, and must |
|---|---|---|---|
| A concealed retraction | `unlink E C` at 3, and E's erasure at 1 | Only the erasure | `E C` at 2 be stale in the first, and link in the second |
| A very fast clock's time | `E C` claims day 60, and is unlinked on day 1 | It claimed day 70 | `E C` of day 60, on that day, be stale in the first, and link in the second |
| An expired browser's hash | C has met a login | C is new | `E C` after `L C` be held in the first, and introduce in the second |

The first two could go once a horizon covers one of their ends. That has no twin, and was not built. Each record would need its type, and the log an entry that frees a record by its hash.

## Fixes that would cost more than they save

These were reasoned through, and not built.

- Level 2 leaves more fillers out of links. So a link that a suppressed filler had dropped counts without it when it comes again. Screening by the event's time would
  cure that, and let the filler join strangers in every older file.
- A floor could carry the times of clocks that are over 30 days fast, as a span. Such a span can cover years of her real links.
- A replay must keep its source's positions, so it cannot add the `detach` entries that a whole tenant's large erasure never needed.

## Since those verdicts

[`L C`, `E1 C`, `L E2 C`](bugs/introduction-outlived-second-email.md) now splits. A fix for [a suppressed email](bugs/suppressed-email-dropped-a-buyer.md) was built and undone.
No second reader has tried to refute these:

- `L E1` is reverted after `L E2` was held. E2 may be hers. Or the deploy sent her right email, and E2 gets a gift. The rules take the split, and do so for a card too.
- Before `upgrade finalize`, replicas must equal those of 0.5.0, so no rule can be mended. On real nodes, a redelivery after 0.4.0 and a return after 0.2.0 are right once it has run. A cookie of 0.2.0 still expires late, as the first table says.

A third model refuted the verdict "no twin" on the link that a suppressed filler had dropped. The floor says that some link was dropped, and not which.

| Before `upgrade finalize` | After it | C must |
|---|---|---|
| `login:visitor C` at time 1 is dropped | That link is resent | Stay unknown, since a redelivery changes nothing |
| `login:visitor D` at time 1 is dropped | `login:visitor C` at time 1 comes first, from an older file | Count, since a link leaves a filler out and links the rest |

Release 0.5.0 stores the same bytes in both, once its log is trimmed: `LookalikeEventsTest.theFourthEditionKeptNoTraceOfWhichLinkASuppressedFillerDropped`. The rules serve the second.
Serving the first would lose true links for good, while now a true link counts late.
