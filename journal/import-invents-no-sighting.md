# A table of profiles has no sightings of pairs

## The problem

A row of an old system's table says that one identifier was last seen at some time, and belongs to a group. The rules take a link
for a sighting of its pairs. So a star of links, dated by its rows, [undid erasures and retractions](bugs/import-cut-over-revives-erased.md).
But a link needs a recent time too, or a horizon leaves its cookie out, and logins often have an old time or none.

## Options

These were reasoned through against the rules. Only the last was built.

| Option | Why not |
|---|---|
| Date a pair by the earlier of its two rows | Both may have been seen since, apart. With expiry, a fresh cookie beside an old login is lost |
| Send every pair as `unsure` | That stops at a retraction, but passes a floor and tries a held pair again |
| Pairs at time 0, and each member alone at its own | Horizons drop the pairs. A suppressed person's new phone gets a profile |
| Never merge two profiles that the tenant has | It splits everybody if live events or another table came first |
| Ask `subject` for each group that spans profiles | Each call walks all retractions, and leaves an access request in the audit |
| **Ask the tenant, in batches** | Chosen |

## What is sent

Anchors of groups with times go first, alone and at their own times. The members are then looked up, and give these events.

| The member is | Event |
|---|---|
| New, and the anchor stands | The pair, `unsure`, at the member's time |
| New, and the anchor is missing | The pair, no later than the anchor's time, so that its floor or suppression applies |
| In the anchor's profile, in one that a retraction parts from it, or held with the anchor | The member alone |
| In another profile, or the alias | The pair, at the earliest time that the horizons let pass. That is no news to a held pair. Then the member alone |

`--confirmed` keeps the row's time for emails and phones, since the user vouches for those pairs. A tenant that was empty is asked only
for anchors. A write key can ask nothing, so it gets the second line throughout.

A model that tested the first version found three faults. A member in another profile lost its own sighting, and so expired early.
A horizon could make the earliest time newer than a held pair's mark, so the anchor's held pairs are now read where that can happen.
And `--confirmed` confirmed cookies, which is news at any time.

`POST T/retractions` is the walk that `subject` makes, for 1,000 identifiers and with a cursor. Nodes exchange no new message for it.

## Cost

Seconds of wall time, from three alternating runs of each release's command against one cluster of 0.6.1. Its three nodes shared
three cores with the command, on a busy machine, and were still warming up in the first round.

| File | 0.6.0 | Now |
|---|---|---|
| 8 rows | 1.5, 1.4, 1.3 | 1.5, 1.4, 1.3 |
| A million rows with names and a country, which the exact checks now sort | 19.2, 14.7, 14.7 | 17.2, 15.5, 16.1 |
| 842,000 dated rows in 250,000 groups, into an empty tenant | 33.7, 23.8, 25.3 | 30.1, 25.8, 26.2 |
| The same again, as at a cut-over | 24.8, 20.4, 18.8 | 31.5, 27.4, 27.7 |

Both gave the same report. The groups' sizes had a long tail, and none was refused.

## What is left

These act as a live link would:

- Two groups that share a new identifier can connect two parted profiles.
- A new pair is judged by the rules even if another pair between its profiles is held. It must be: a login and an email that a shared
  cookie could not join are just what the table adds.
- An identifier that the tenant lacks joins the anchor, even if its pair with another member was retracted in advance. Finding that
  would take a walk of all retractions for every thousand new identifiers.
- With a write key, a held pair is tried again if both of its rows are newer than its mark.
