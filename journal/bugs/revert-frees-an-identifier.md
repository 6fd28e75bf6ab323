# After a revert, an identifier could be with somebody else's claim

- **Found by** a model that sent 3,000 random scenes of 3 to 7 links to three real nodes, and the same scenes without their wrong links to a twin tenant. The scenes draw on eight identifiers each, so they are far more tangled than real traffic.

| Scenes in which, unlike in the twin | Default policy | `weak_joins: first`, spread |
|---|---|---|
| Any two identifiers are together | 63 | 68 |
| Two logins or emails are | 19 | 27 |
| Any two are apart | 377 | 435 |

Only the 12 shortest of each second row were read. They have two causes, and nodes of 0.5.1 show both.

- **A wrong pair had her claim held, and a later one passed.** After a wrong `Ada Eve`, her own `Ada Hers` is held as a second email, and `Bob Hers` links. That link was judged, so it is no weld. A retrial would end the same way, since her pair keeps its doubt: the log does not say that it rests only on the wrong pair. Had Ada had an email of her own, Bob's link would be right.
- **A right pair is retracted, and a held claim gets its identifier.** After `Bob card` and the range's `Ada Hers`, another key's `Ada Hers card` has its card pairs held. The revert retracts `Ada Hers`, and repair links `Hers card`. Sparing a pair that another key has repeated would spare the wrong ones that were echoed, and most repeats are not in the effective log.

Both were first thought impossible to fix. A second model refuted most of that, and fixed them in the client, with one small rule.

## The fixes

- **The later claim** (`OvertakenClaims`). The log does not say what a doubt rests on, but a replay does: with the wrong pairs, both ends of her claim had an email, and without them only one had. If Ada had one of her own, the claim is a gift in both replays, and Bob keeps his. A third replay joins such claims in place of the wrong pairs, and a later link that clashes only there is judged anew. One that gives the identifier to another person is put in doubt first, since her own pair stays in doubt and would lose again. Her claim is also retried if nobody has overtaken it yet. The rules then flag the email as a login's first, so a link after the revert cannot take it either.
- **The freed claim** (`FreedClaims`). The pair is still retracted, since the other key may have echoed it. But that key's entry shows that the pair would have stood anyway, so what was held at its ends from then on is put in doubt before the unlinks.
- **The means** is the `retry` that takes a confirmation back, which can also set a doubt. At level 2 it is a plain retry, so the doubts need the finalize.
- **A second email** that passed a held claim was at first only retried, so that a confirmed one would stay. The new property failed at seed 1094: her earlier claim stayed held, and the email passed again. So from the sixth edition a `hold` whose ID says `doubted` sets the doubt and keeps the confirmation. The table below is from before that rule.
- **Cost:** a pair that is put in doubt loses its confirmation, even a true one. The log is read up to four more times, and the links of each profile at a held pair beside a wrong one.

The same kind of scenes, 20,000 under each policy on the rules alone, count those that differ from their twin. Each row adds to the one above.

| Step | Logins or emails joined: default | `first` | Any two apart: default | `first` |
|---|---|---|---|---|
| Before | 133 | 180 | 2,472 | 2,912 |
| Both fixes, for links to another person | 34 | 68 | 2,560 | 3,010 |
| A second email that passed the claim is retried | 33 | 66 | 2,558 | 3,008 |
| A weld that lost its retrial is a claim too, and a held pair does not count as joined | 28 | 61 | 2,561 | 3,012 |
| So is a pair that repair has linked since | 25 | 58 | 2,562 | 3,014 |

In 20 of the last 25, another key repeats a wrong pair. In the other five, each join is by a pair that was confirmed, or that the login itself named and the rules pass. Of those under `first`, only the shortest of the second row were read. Some there are guesses that the twin made.

## A pair that was only repeated

| | One history | The other |
|---|---|---|
| The range | `Ada Hers`, which is wrong | `Ada Hers`, which is right |
| Then | The bad sender repeats it | Another key repeats it |
| Then | `Bob Hers`, his own, is held | `Bob Hers`, a gift, is held |
| After the revert | Bob should have it | He should not |

A plain repeat is not in the effective log, and the pair keeps only its time, so both leave the same log and graph. The full log may have the sender, but a busy shard keeps it for seconds.

This was first listed under what the rules cannot know. [A second reader](../review-0.6.0-late-changes.md) refuted that, since the node saw which key sent the repeat and did not keep it. [Such claims now stay held](revert-holds-freed-claims.md).

**Tests:** `RevertClaimsTest.herEmailDoesNotGoToALaterClaimThatAWrongOneLetPass` and those after it, and `RevertPropertyTest.noLoginKeepsAnEmailThatWouldBeAnothersWithoutTheRange`. An earlier form of that property excused emails that the login had named, and passed without the fix.
