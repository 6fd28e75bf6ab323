# Stamps from the rules

## The problem

With `profiles=true`, 0.6.0 looked a link's strongest identifier up after the write, and guessed from the change feed whether it had changed hands meanwhile. That was
[patched six times](bugs/erased-link-gets-next-holders-id.md), and still gave [another person's ID](bugs/resent-link-stamped-with-next-holder.md), or [none](bugs/live-identifier-gets-no-stamp.md).

There are two questions. What is the ID just after the link's entry? And is the link from before its identifier passed to another person?

## The ID

From the seventh edition, a link can carry a flag, and `Stamper` then adds the ID and version to its outcome. Outcomes are kept with a request's receipt, so a gateway's resend after an election gets the same stamp.

| Question | Choice | What lost |
|---|---|---|
| The log sorts a link's identifiers, but the first named wins among equals | The rules stamp each of the strongest, and the gateway picks | Logging the order: a new field for a rare tie |
| A spread tenant settles repeats without their profiles | A link that asks is not settled, so its profile travels in the epoch | Sending the ID with each settled repeat: a new form of plan, of slices' answers and of the leader's cache |
| A gateway can hear of the finalize before the tenant has its new rules | The flag is a bit that 0.6.0 ignores on links. A link whose outcome has no stamp is looked up, by `server`'s `compat` | Refusing such writes until the tenant is upgraded |
| The quota of lookups | As in 0.6.0, the link is saved without its stamp | Refusing the write: programs that follow the manual would stop saving links |

## The later holder

Our first guess was that the link and the graph could tell. They cannot. Ann is seen with only her phone, gives it up, and Bob gets it. Her resent link and his have the same bytes but for the time, and
neither names a pair. Marks do not tell when he got it: they rise with each sighting, and a retried pair keeps its old one.

| Option | Verdict |
|---|---|
| `null` if the link has a stale or held pair | It misses links of one identifier, and a browser that went along with the phone. It also takes the ID from a phone that is still hers. A narrower form stays, below |
| `null` for a late link, if the identifier has met two people | The owner of a shared tablet would lose stamps for ever. |
| A table of handovers at the home | Each guest who registers would add to it, and a spread tenant's home must stay small |
| Note the owner only at a split | Wrong if he is merged in first, and she is then unlinked: the phone stays with the owner |
| **Each member keeps the earlier owners of its profile, and until when** | Chosen. It travels with the member, and goes with it |

`HolderNotes` adds an entry when a merge or split gives a member's profile another owner, unless the old one was a browser. A link gets `null` if an owner since its time is no longer in the profile, and
somebody else is: another person, or any member that this owner never had. So a merge costs no stamp, nor does a block that is lifted, and an identifier that has gone to nobody gets its own new ID.

- **The time** is the event's, but no less than the member's seen time. So a resent link is covered whatever the clocks said. The system's own events have no real time, and take the tenant's latest.
  Taking that for all events was simpler, but would have cost a backfill into a live tenant its stamps.
- **An identifier that was the owner** has nobody to part from, so only the link's other identifiers tell whose it was. `HandoverCheck` gives `null` if one of them has been retracted, cut or erased since, and the identifier has
  come to another owner or has other company. An email that still owns its profile stays its person's.
- **What came into a merge with a login, and leaves with it,** has not changed hands, and notes nothing. So undoing a wrong merge costs no stamps. A guest's email can itself pass on, so there it errs towards `null`.
- **For a link from before the upgrade,** a retracted or cut pair stands in for the entries.
- **A member keeps four entries.** Earlier ones become one that counts as gone, which errs towards `null`.
- **A link that is resent under its `id` with a new time** may be of any time. We first treated every such resend so, and the present holder's got `null`. A second entry in `RecentLinks` would have halved its memory in tenants
  with expiry. The hash's low 12 bits only choose its lane, so they now hold the time modulo 4,093. One new time in 4,093 goes unnoticed.
- **Clocks err towards `null`.** After Ann's clock was 20 hours fast, Bob's links have no stamp until that time, since hers and his cannot be told apart. A link that is dated before an `unlink` is late, also if that took its time from its receipt.

An entry takes about 13 bytes in a record, and 36 on the heap. Plain links write none, since they change no person's profile to another owner.

## Checks

`StampPropertiesTest` plays random stories with every op, delayed and resent links, aliases and changes of policy. Its judge sees only lookups after each event, and a spread tenant must give the same stamps.
CI plays 100 stories, and we played 5,000. Four planted bugs show that it can fail. The first judge compared an identifier only with itself since its last removal. Reading the code showed the hole, a resend with a new time after an erasure, and both were mended.

The property and the code shared their idea of a person, so it passed 8,000 stories of a first version that [a tester then broke](bugs/stamp-for-guests-and-owners.md) in minutes.

Three real nodes went from 0.6.0 to this release one at a time, and were finalized, under 2,984 handovers with stamps. Until the finalize every node answered as 0.6.0 does. After it all 526 were right, and the replicas were equal.
The promise check of features judged 25,320 stamps under faults, of which 184 were `null`, and found none wrong.

## Cost

Three nodes and the client shared four cores, while the machine's load was 41 to 81 on 32 cores. So only differences of over a third mean anything. Four connections sent requests of 1,000 links: 120,000 new ones, and then
240,000 repeats, most of them to a few people. The releases alternated three times, each after a round of warming up. This release has other fixes too.

| Tenant | Links | Stamps | 0.6.0, thousands a second | Now | 0.6.0, µs of nodes' CPU a link | Now |
|---|---|---|---|---|---|---|
| Whole | New | No | 147, 131, 164 | 124, 183, 163 | 17, 17, 20 | 20, 15, 17 |
| Whole | New | Yes | 99, 96, 154 | 102, 131, 123 | 25, 21, 19 | 30, 24, 21 |
| Whole | Repeats | No | 273, 202, 381 | 189, 312, 201 | 8, 10, 7 | 11, 7, 9 |
| Whole | Repeats | Yes | 158, 129, 245 | 142, 173, 149 | 15, 16, 11 | 16, 15, 17 |
| Spread | New | No | 80, 70, 111 | 73, 90, 71 | 36, 27, 27 | 28, 27, 32 |
| Spread | New | Yes | 62, 43, 67 | 66, 98, 77 | 46, 49, 47 | 29, 27, 27 |
| Spread | Repeats | No | 130, 123, 161 | 112, 128, 118 | 19, 17, 19 | 23, 20, 20 |
| Spread | Repeats | Yes | 91, 64, 92 | 82, 117, 79 | 27, 30, 24 | 26, 21, 22 |

A spread tenant's new links are stamped with 40% less CPU. A whole tenant's may take a little more, since all three replicas make the stamp, on the thread that runs the tenant's rules. The log keeps about 14 bytes more for each stamp.
The profiles here were small. A spread tenant's stamped repeats cost more as its profiles grow, until those stay at the home.
