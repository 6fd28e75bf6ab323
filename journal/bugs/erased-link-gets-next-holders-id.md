# An erased person's link could be answered with somebody else's profile

- **Found by** a model, while it designed [stamping](../stamping.md).
- **It showed** with `profiles=true`. Ann is erased, and her phone number or browser passes to Bob. Her old link is then redelivered. Its status was `erased`, and its `profile_id` was Bob's.
- **Cause:** the node looked the strongest identifier up after the write, whether or not the link had counted.
- **Fix:** the ID is `null` if the link's status is `erased`, or it left that identifier out as expired. The node decides, since an `enrich` key is not shown that status.
- **A second case:** if another of the link's identifiers counted, its status was `applied`, and the outcome did not say what it had left out as erased. From the sixth edition it has a bit for each such identifier.
- **Wrong guess:** that was first one mark, for the strongest. But the log sorts a link's identifiers, so the rules cannot know which of two cookies was named first.
  [A second reading](../review-0.6.0-stamping-and-stats.md) got Bob's ID for one order, and a false `null` for the other. Now the gateway, which knows the order, picks the bit.
- **A third case:** the ID is read after the whole request, which may also have Ann's erasure and Bob's link. So a profile that had changed since a later erasure of the request was not given.
  The result then looked like a failed lookup, and the writers sent the link again. Giving `null` would have been wrong for everybody else whose profile changed.
  That first cost a writer 5.9 s in place of 2.4 for 40,000 events, of which 0.2% were erasures. Links with a login or email were then spared.
- **A fourth case:** other requests can do the same between her write and its lookup, and an `unlink` does it as well as an erasure. We had called that a limit, but it stamps her event with his ID.
- **One rule now replaces the third patch.** A profile whose version is not past the link's position is given. For any other, `Handovers` reads the tenant's changes from the link to that version. The ID is `null`
  if the identifier's profile lost members, and the identifier left that ID then or later. If the changes cannot be read, the fields are absent and the writers send the link again.
  The first two patches stay. They are about the state at the link's own position, where the number is already Bob's.
- **A fifth case,** from [a second reading](../review-0.6.0-last-changes.md): the two can come in the other order. The number is released to Bob, whose ID survives the merge, and then Ann is unlinked.
  The number never left an ID that had lost members, so her link got his. Now a change of ID counts too if the new profile loses members afterwards.
- **A sixth case** was first filed as a known issue: her link is sent again after an `unlink` and Bob's link. It is `stale`, and got his ID. A link that meets a retraction now gets `null`, unless its strongest identifier is a login.

| Option | Verdict |
|---|---|
| Put the ID into each link's outcome | Exact, but it changes a stored format and the hottest path. Not tried |
| Give no ID if the profile has changed | A busy profile would never get one |
| Give no ID after any erasure or split of the tenant | The same, for a busy tenant |
| Have the writer retry after a handover | After an `unlink` the retry has a later position, and gets Bob's ID |
| Give the ID of a piece that has not changed since its split | Our first version. It is wrong if Bob joins first and Ann is unlinked afterwards |
| **Read the changes, only for profiles that have changed** | No new format or message, and nothing runs without `profiles=true` |

The cost was measured near its worst: 300,000 links on new people, about three for each, with 0.2% erasures, in four streams of 1,000 a request. Three nodes and the client shared two cores. The runs alternated, and sent nothing again.

| | Before | After |
|---|---|---|
| Whole tenant, on nodes that have just started | 16.9, 17.0, 17.0 s | 38.4, 27.8, 30.5 s |
| Whole tenant, next | 8.6, 8.7, 7.5 s | 15.0, 10.5, 14.0 s |
| Spread tenant, next | 24.0, 17.8, 20.2 s | 25.3, 19.2, 18.9 s |
| Links without the fields, from each of which a writer would send all again | 12,138 to 13,956 | 0 |
| Links with `null` | 27 to 57 | 25 to 41 |

- **Left:** the rule errs towards `null`. A link gets it if its identifier is split off just afterwards, or if its profile both loses a member and merges into another.
  A link is judged at its position. So one that is sent again gets Bob's ID if all that it names is his by then, and none of its pairs was retracted. Nothing in such a link says that it was Ann's.
- **Test:** `OvertakenLookupTest` holds the lookup back while other requests pass, on a simulated cluster. 14 of its first 18 cases failed before the fix.
  `EnrichmentTest` has the first three cases, from `anErasedPersonsRedeliveredLinkNeverGetsTheProfileOfHerNumbersNextHolder` on.
