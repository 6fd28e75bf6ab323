# Aliases

## The problem

A platform that moves in has old profile IDs in its warehouse, its CRM and its partners' systems, and they must keep resolving.
A trial of 0.5.1 imported them as an own type, `legacy:ID`. That type is strong, so an anonymous visitor's profile then had
"something better than the cookie", and 994 of 994 later sign-ups were held as `shared`. As a weak type it still outranked
cookies. As a cookie it matched well, but expired with them.

## Where an alias is marked

| Option | For | Against |
|---|---|---|
| In the packed identifier, as a seventh kind | Every stage knows, also the gateway | Gateways keep a tenant's normalisation for ever once it has identifiers, and lookups compare it. It would have had to become changeable. Floors and blocks from before the change would name another identifier |
| Ask the policy each time | No stored change | `Seniors` and `TypeCounts` have no policy, and nor has a slice that answers a question |
| **A bit in the member's history** | A profile describes itself. The parser, the index and lookups are untouched | Three more bytes for each alias. The gateway must ask the home where a result depends on it |

With the bit, `TypeCounts` leaves aliases out, and so every rule that counts is blind to them without a line of its own.
The bit also makes the check for the 409 harmless to race with. That check is a paced walk, so a link can create an identifier of
the type between the walk and the change. It then stays what it was created as, on every replica. The walk that expiry uses
could not be reused as it was, since it raises the type's horizon to keep undated links out, and an import's links are undated.

## What "no evidence" took

A test plays 600 seeded logs with and without aliases, and compares the groups of the other identifiers after every event.
Reading the rules with that test in mind found these ways in which an alias would have changed them:

- **A block's cut.** Rules ask whether a profile has cuts. An alias's pair is held as if it had come during the block.
- **A split.** Repair retries a split's held pairs, so detaching an alias would have freed pairs that a `part` had held on purpose.
  A split that only aliases leave makes nothing due.
- **The limit on pairs.** Aliases' pairs are subtracted.
- **Hubs and parts.** An alias's pair counts no partner, and has nobody looked at. The comparison with the model found the last of these.

## Redeliveries

A second pair within the profile is stored as a retraction without a time, so that it is stale after a later split. A per-alias
mark would have been smaller, but an unlink would then have barred older links to other people too.

If a horizon or a floor leaves the anchor out, its aliases are left out as well. Otherwise the redelivery of
`device, cookie, alias` after the device's expiry would have attached the alias to the cookie. They are bits of the same
set as the rest that is left out, so each fast path for repeats declines them without knowing of aliases.

An alias that expires with its anchor has no horizon of its own. The first version let a redelivery of its other, retracted pair
create it again, alone, which was thought harmless. The simulator's check of Once refused that at seed 26. The scenario written
for it showed worse: the new member knew nothing of its former partner, so the retraction was not even read, and the pair linked.
Now an alias's retraction is always read once anything expires, and only a pair that counts creates an alias.

Three more seeds of the next hundred broke Once in another way. A pair that was held as `alias_taken` ends when a link finds both its
ends in one profile, and a redelivery did that too. It now takes a link above the pair's mark. The model agreed with the rules both
times, so comparing them could find neither bug. That comparison now also redelivers old links.

## Left as it is

- An expiry cannot read the other end of an alias's held pair, so such an alias stays, alone.
- A link of three or more identifiers with an alias is never a repeat, since it lacks pairs, and takes the full path.

## A refused link that kept another out

Simulator seed 66000181 found one more difference from the model. A link of an erased alias alone, which is always refused, was
redelivered. The rules noted its time as that of a resent link, and then left the alias out of a different link with the same
millisecond. Nothing was wrongly joined, but a refused event must have no effect. Such a link no longer notes its time as a resent one.
A second reader found two leftovers: it still notes a time that is far ahead, and it no longer counts as a redelivery that lowers `purged_to`.
