# A revert guessed what its pairs had been

- **Found by** the authors of two rounds of patches, who left six failing stories.
- **It showed** as a gift's recipient who merged at her next link, a confirmed card that stayed held, an introduction that stayed final, an older pair that was lost, and in two stories an identifier that went to a later claim.
- **Cause:** a pair forgets its doubt, its block and its introduction when it links. The rules guessed them back from the blocklist and from neighbouring links. And two parties retried the welds, the revert and repair, in different orders.
- **Fix:** the log says what the pair was (`Was`), and the revert hands those words back in its ID. A `hold` queues no repair, and repair waits while a request with holds is half done. So only the revert retries, in the log's order, and it includes every pair that was held since the wrong link. The flag *reopened*, repair's rank for it and both guesses are gone. A profile's holds and retries go in one request of up to 10,000 events or 1 MiB. For entries of the fourth edition, a plan that meets an unclear pair traces it through the kept log.
- **Cost:** one more byte in the effective log for each held pair that links. A plan with unclear pairs reads the whole kept log. A revert that is killed inside such a request leaves right pairs held until it is run again.
- **Not built:** an order for repair by the position of each hold. A rival must be marked before the weld's hold splits the profile, and a weld after all newer ones, so no one order serves.
- **Left open, and [settled later](revert-runs-twice.md):** beyond one request, a live link can come between the holds and the retries. Any of the welds may be the one that links, so none of the retries can wait. At level 1 there is no `hold`.
- **Test:** `RevertStoriesTest`. `RevertPropertyTest` passes 40,000 seeds, and had failed at seed 13648.
