# A revert left strangers welded together

- **Found by** a model testing `revert` on real nodes.
- **It showed** when 60,400 pairs were reverted with exit code 0, and 200 of 200 guests stayed in a customer's profile. So did a guest whose held pair a good key had repeated during the wrong merge.
- **Cause:** the rules do not judge a pair whose ends share a profile. Repair, between two requests of unlinks, or any sender could so link an older held pair, which then held the merge together: a *weld*.
- **Fix:** after its unlinks, the revert joins the touched profiles' links again in their order, without the wrong ones (`Welds`). A link that came unjudged, or as an introduction that needed a wrong pair, and that now joins two parts, gets the new op `hold` and then a `retry`. So a right one stays. One that a block has cut is judged at the unblock. Every step follows from the log and the graph, so a killed run is finished by the next.
- **Not built:** a pause of repair. It does nothing against other senders, and a killed command would leave it on.
- **Failed attempts:** the seeded test showed that introductions can be welds, and that a retry which changes nothing is not in the effective log, so that the rounds never ended. Two of 80,000 seeds showed that a linked pair forgets its blocks, so a `hold` has it judged as strictly as after one.
- **Cost:** the log is read from the range to its end, two to five times, with a lookup for each new link. A right pair can split and merge again in the changes. The effective log has two more bytes for each pair that links within a profile.
- **At level 1** there is no `hold`. A weld that had been held is retracted, and every weld is named.
- **Left open, and [fixed later](revert-guessed-the-earlier-state.md):** a held pair that the range itself linked is retracted, so that no redelivery links it. It thereby loses its doubt, and its next link is judged as new. Three of those seeds show it, first 13648.
- **Test:** `RevertStoriesTest`, and `RevertPropertyTest`, which reverts random ranges in pieces, beside repair and a good sender, with kills.
