# Erasing a hub

## The problem

An epoch takes at most 8,192 held pairs. So `detach` entries took the others away first, and the erasure came last. Its verdict was then in
doubt while pairs were already gone, and two fixes had followed: the tenant took no other write meanwhile, and `BEGIN_ERASURE` made the next
leader finish it. With 1.5 million pairs the tenant stood still for 35 seconds, and the erasure entered the log long after its 503.
After an election it was [logged twice, or refused and carried out](bugs/hub-erasure-answers-untruly.md).

## The design

From the seventh edition the erasure comes first. If it does not fit an epoch alone, the leader gives it the flag `LEAVES_HELD_PAIRS`, and
drafts it again. The rules then remove its members as usual, but read none of their held pairs. It is one ordinary entry with an ordinary
receipt, so no read and no part of the protocol has to know. The flag is in the log, so a replay needs no threshold. A whole tenant's leader
sets it beyond the same number, since that tenant's writes wait while one entry drops them.

The pairs that are left are *orphans*.

- The home keeps each such member's age and the erasure's position beside its floor, without its text. The age tells in which pages a pair is filed.
- Before any event's profiles are loaded, `Orphans` drops those between its identifiers. The event reads these records anyway.
  So no other rule meets an orphan, and a kiosk can return at once. Only a partner's own erasure needs a second call.
- A pair that is held after such an erasure has the position at which it was, which tells it from an orphan.
- The pass that conceals retracted pairs first walks the held ones, and logs a `detach` with two fingerprints for each. Purges already wait for that pass.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| The request's ID in `BEGIN_ERASURE` | It mends the answers, but not the wait |
| Letting writes pass between the `detach` entries, and giving up at the deadline | Pairs would be gone for an erasure that is then refused, as in 0.5.0 |
| Keeping the hub as a hidden member | Every lookup, export and change would have to hide it |
| Telling orphans by their marks | A floor has gaps for fast clocks, and old editions' marks can lie above it |
| Keeping the hub out of links until its pairs have gone | A live kiosk's next visitors would be dropped |

## Costs

- `held` and `subject` show an orphan until the pass has reached it, at about 12,000 pairs a second, and it counts for its partner until then.
- Such an erasure lists the usual 1,000 partners only for the identifiers that it names, with emails as hashes, and about 30 for other members. It takes along no [alias that a block has cut off](bugs/erasure-leaves-blocked-logins-alias.md).
- The model drops the pairs at once. No run of the checker has so many.
- A recovery without the archive or the home, before the pass has ended, takes the orphans for held pairs.
- The old way stays for level 3, and can go with it.
