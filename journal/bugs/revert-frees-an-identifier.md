# After a revert, an identifier can be with somebody else's claim

- **Found by** a model that sent 3,000 random scenes of 3 to 7 links to three real nodes, and the same scenes without their wrong links to a twin tenant. The scenes draw on eight identifiers each, so they are far more tangled than real traffic.

| Scenes in which, unlike in the twin | Default policy | `weak_joins: first`, spread |
|---|---|---|
| Any two identifiers are together | 63 | 68 |
| Two logins or emails are | 19 | 27 |
| Any two are apart | 377 | 435 |

Only the 12 shortest of each second row were read. They have two causes, and nodes of 0.5.1 show both.

- **A wrong pair had her claim held, and a later one passed.** After a wrong `Ada Eve`, her own `Ada Hers` is held as a second email, and `Bob Hers` links. That link was judged, so it is no weld. A retrial would end the same way, since her pair keeps its doubt: the log does not say that it rests only on the wrong pair. Had Ada had an email of her own, Bob's link would be right.
- **A right pair is retracted, and a held claim gets its identifier.** After `Bob card` and the range's `Ada Hers`, another key's `Ada Hers card` has its card pairs held. The revert retracts `Ada Hers`, and repair links `Hers card`. Sparing a pair that another key has repeated would spare the wrong ones that were echoed, and most repeats are not in the effective log.

No fix was built for either. The manual had said that every pair which linked only because of a wrong one is judged anew, and now says which are.

**Tests,** expected to fail: `RevertRetriesTest.herEmailDoesNotGoToALaterClaimThatAWrongOneLetPass` and the next.
