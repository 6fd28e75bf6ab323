# A revert handed a customer's identifier to a stranger

- **Found by** a model testing the fix in [revert-welds-strangers.md](revert-welds-strangers.md) on real nodes. No release has it.
- **It showed** when her email had come by a reverted link and then by a right one, and a stranger's later claim was held. After the revert it was the stranger's, in three of nine tenants.
- **Cause:** the `hold` and the `retry` of the right pair went in two requests. The split queued repair, which ran between them and ranks a login's pair above a card's. Any live link could have done the same.
- **Fix:** a profile's holds and retries share one request, which links do not overtake. Repair can still run inside a request that spans two epochs, so a `hold` marks its pair as *reopened* until its next try, and repair tries such pairs first. The request also retries, in the log's order, the pairs that were held since the wrong link and before the weld. Without that, the weld would beat a claim that really came first.
- **Not built:** one entry that splits and merges again. Several welds can hold one merge together, so none can be judged until all are held.
- **Cost:** a spare bit of a held pair, at level 2. At level 1 the first profile leaves a refusal for each of its welds.
- **Left open, and [fixed later](revert-guessed-the-earlier-state.md):** if repair does run inside the request, the weld beats such an earlier claim, and stays linked as it was. A profile with over 1,000 holds and retries needs several requests, and a live link can come between those.
- **Test:** in `RevertStoriesTest`, `repairGivesNoLaterClaimWhatIsBeingJudged`, `noLinkBetweenTwoRequestsTakesWhatIsBeingJudged` and `aClaimThatCameBeforeTheWeldWins`.
