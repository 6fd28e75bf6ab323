# The seventh edition: one place for each question

## The problem

Fourteen cases showed on real nodes that a redelivery acted again, or that a stranger took an email, phone, alias or ID. Five
places decided what is news, and nothing decided whose claim came first: flags that never cleared stood in for it, with the order
of one repair job. Four rankings of identifiers disagreed.

Two properties now judge seeded stories of every op, on a whole and a spread tenant. Both fail under the sixth edition, at seeds 0
and 32. They were written after the fixes, and found one more hole: a link that an erased identifier's ignored time had kept out
counted once that identifier had returned. The judge of first claims had to be mended five times, each time for a right result.

## What is news

`News` has the answer. A sighting is news above its pair's mark, and a confirmation above the pair's past. A withdrawal writes that
past, where an edge has no room for a time. Neither is news if the link is known by its ID.

Asking the recent IDs was the cost. These are µs of CPU for a link with an ID, among 300,000 people, on a crowded machine:

| Link | Sixth edition | Always search | With laps |
|---|---|---|---|
| New, in a tenant with expiry | 2.4 to 3.8 | 23 to 32 | 3.9 to 4.6 |
| Repeats a held pair | 2.8 to 4.4 | 20 to 28 | 10 to 12, and 22 while the tenant doubles |
| New, or a repeat of linked pairs | 1.6, 0.4 | The same | The same |

A search read every lane that its link could have had since the tenant was small. A *lap* is enough links to overwrite all lanes.
The home keeps the earliest time and the fewest lanes of the last two. So it skips the search unless a remembered link is older
than the horizon, and skips the former lanes once they are overwritten. A filter for each lane would spare the rest, for a quarter more memory
and a write on every link. It was not built.

## Whose claim came first

An event reads only its own pairs, so the email or phone has to keep the line.

| Option | Verdict |
|---|---|
| More flags on the email | They never clear, so an `unlink` could not end its own claim |
| Have repair take all held pairs of both ends | It mends repair, and no link that comes before repair |
| A bit for each claim, and its number in the pair | It cannot tell that a pair with her card or email is the first claimant's |
| The member's list of held partners | It does not say which pairs are gifts, so every recipient's sign-up would be held |
| **A list of claimants' ages on the member** | Built, as `Claimants`. `Places` decides, and `FirstClaim` sums a profile up, also for repair |

A pair that only waits for its turn is not put in doubt, so it links when the claims before it end. Three wrong guesses:

- A pair that names a blocked login seemed a claim too. It let a recipient's phone into a buyer's profile, and broke two tests of reverts.
- A revert's holds and retries seemed able to use the line. But the line has lost the place of a pair that was linked, and the revert has the log. So it passes the line.
- Only logins seemed to need places. See [the bug](bugs/later-claim-overtakes.md).

The flags of the fifth and sixth editions are still written and read, since older pairs have no places. They say that a value is
a second one, and can only add holds.

## What the holds cost

`RightPeopleTest` scores exactly as under the sixth edition: over ten seeds nobody is merged, and 15.674% are split, or 28.956% in the harsh
shop. It demands that now. But it has no blocks, unlinks or shared cards, so it meets none of the new holds. `BlockedTown` does. These are visitors who
stay split after their placeholder's block, and nobody is merged in any:

| Placeholders × visitors | Sixth | Seventh | Sixth, `weak_joins: any` | Seventh |
|---|---|---|---|---|
| 200 × 10 | 819 | 845 | 154 | 332 |
| 50 × 40 | 815 | 823 | 235 | 305 |
| 10 × 400 | 1,655 | 1,658 | 258 | 273 |

That is at most about one visitor and a half for each placeholder, whatever its size.

Against the reference model of the sixth edition's manual, on 20,000 stories of up to 24 events among 15 identifiers, a story's first difference is a further merge
in 87, where the sixth edition had 353, and a further split in 1,250, where it had 1. All but 5 and 29 of those have a block or a `hold`, after which that model frees
what was cut. In the 5, and in the shortest of the others, an earlier claim won, or a link's second phone linked because its first was held.

## One ranking

`Ranking` only lowers an email or an own type that the policy calls weak. The first version also raised what the policy leaves out, so
`weak_types: []` would have given IDs to cookies, and let a device answer for an unknown email.

A flag on each member would have kept owners stable, but never mended the households that a tenant already has. So the owner follows the
present policy, and the ID's record is [settled when it matters](bugs/shared-type-owns-profile.md).

`ReplayTest` pins the sixth edition with six checksums that the classes of 0.6.0 made, and `ScenarioTest` plays the tables under it too.
