# An erased person's link could be answered with somebody else's profile

- **Found by** a model, while it designed [stamping](../stamping.md).
- **It showed** with `profiles=true`. Ann is erased, and her phone number or browser passes to Bob. Her old link is then redelivered. Its status was `erased`, and its `profile_id` was Bob's.
- **Cause:** the node looked the strongest identifier up after the write, whether or not the link had counted.
- **Fix:** the ID is `null` if the link's status is `erased`, or it left that identifier out as expired. The node decides, since an `enrich` key is not shown that status.
- **A second case:** if another of the link's identifiers counted, its status was `applied`, and the outcome did not say what it had left out as erased. From the sixth edition it has a bit for each such identifier.
- **Wrong guess:** that was first one mark, for the strongest. But the log sorts a link's identifiers, so the rules cannot know which of two cookies was named first.
  [A second reading](../review-0.6.0-stamping-and-stats.md) got Bob's ID for one order, and a false `null` for the other. Now the gateway, which knows the order, picks the bit.
- **A third case:** the ID is read after the whole request, which may also have Ann's erasure and Bob's link. So a profile that has changed since a later erasure of the request is not given.
  The result then looks like a failed lookup, and the writers send the link again, which shows whether it is erased. Giving `null` would be wrong for everybody else whose profile changed.
  That first cost a writer 5.9 s in place of 2.4 for 40,000 events, of which 0.2% were erasures. Links with a login or email are now spared, which we did not time.
- **Left:** if other requests erase her and link Bob in the moment between her write and its lookup, the lookup rightly shows that later state.
- **Test:** `EnrichmentTest.anErasedPersonsRedeliveredLinkNeverGetsTheProfileOfHerNumbersNextHolder`, `norIfItsOtherIdentifierStillCounts` `amongEqualsOnlyTheFirstNamedDecidesThat` and `norIfHerErasureAndHisLinkFollowInTheSameRequest`.
