# Faults of the rules that have a twin

Model-labelled. Each row has two histories with the same events, which need different results. A rule sees only the events, so it fails one
of them. `L` is a login, `E` an email, `P` a phone, `K` a card and `C` a cookie.

| Events | One history | Its twin | The rules serve |
|---|---|---|---|
| `L C`, `E C` | Her own email | A guest's | The first, until C meets somebody else |
| `L E1`, then `L E2` on two days | Her new address | Two gifts | The first |
| `L C`, `E1 C`, `L E2 C` | E1 is hers, and E2 gets a gift | E1 is a guest's, and E2 hers | The first. Otherwise any one link takes her email |
| `L P1`, `E P2`, `L E` | Her two phones | P2 is a recipient's | The first. In the twin the wrong merge came with `E P2`, which is also any guest's order |
| One email with eight new cookies a day | A reader who clears them | A filler at a till | The first |
| `L E1 K`, `block E1`, `E2 K` | E1 was a placeholder | E1 is hers, and E2 a friend's | The first, as the block says |
| `L` with 20 unconfirmed emails | A till | A customer who invites friends | The first, and split the twin |
| `L E1`, `L E2`, `block E1` | E2 gets a gift | E2 is hers | The first, and split the twin |
| Any link from a write key | The truth | A lie | The first |
| `L P`, `unlink L P`, and P's old ID is read | The reader got it for P's owner | The reader has taken it for L's | The first. The twin would leak L's data |
| A suppressed `E`, then `L E C` | She has a new account | A stranger sends her a gift | The first, and drop the twin's link with the status `erased` |
| `login:visitor` | A chosen name | What all visitors get | The first, and the reverse for `login:nil` |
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

## What old data does not say

The first edition counted a hub's retracted hashes of emails as partners of no type. Counting all of those as emails would block people with many retracted cookies.

A concealed retraction and the time of a link from a very fast clock are kept as hashes, since a redelivery can come at any time. They are needless only beyond a
horizon, and a hash does not say which type it has. Each concealed retraction goes with an unlink, whose ID is kept for ever anyway.

## Fixes that would cost more than they save

These were reasoned through, and not built.

- Level 2 leaves more fillers out of links. So a link that a suppressed filler had dropped counts without it when it comes again. Screening by the event's time would
  cure that, and let the filler join strangers in every older file.
- A floor could carry the times of clocks that are over 30 days fast, as a span. Such a span can cover years of her real links.
- A replay must keep its source's positions, so it cannot add the `detach` entries that a whole tenant's large erasure never needed.
