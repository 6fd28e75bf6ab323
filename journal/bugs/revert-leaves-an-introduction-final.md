# A reverted link left an introduction final

- **Found by** a model testing `revert` on real nodes. Release 0.5.0 has it too.
- **It showed** when a browser had introduced a login and an email, a wrong link named both, and they then shared a second browser. After the revert they stayed merged, although both browsers proved shared.
- **Cause:** a link that names both makes an introduction final, and its unlink did not take that back. Pairs that linked meanwhile were not provisional either.
- **Fix:** the revert's unlink marks the two as introduced again, if they are each other's match and one still has a provisional link. The revert then has all pairs judged anew that linked within their profile since the wrong one, which makes the weak ones provisional.
- **Cost:** a `hold` and a `retry` for each of those pairs. It needs level 2.
- **Left open, and [fixed later](revert-guessed-the-earlier-state.md):** if a block has cut all their provisional links when the revert runs, the introduction stays final.
- **Test:** `RevertStoriesTest.anIntroductionThatTheRangeMadeFinalIsProvisionalAgain`.
