# A repeat put a held claim behind its rival

- **Found by** a model testing `revert`.
- **It showed** when a wrong link held two logins' claims to one email, and the first was repeated. After the revert the second got the email. Any unlink did the same.
- **Cause:** repair ranked rivals by their marks, which each repeat raises.
- **Fix:** from the fifth edition a held pair keeps how far its mark has risen, and repair ranks by the mark that it had when it was held.
- **Cost:** up to 11 bytes for a held pair that is repeated. Repeats from before `upgrade finalize` still count as its first time.
- **Test:** `RevertRetriesTest.theFirstOfTwoHeldClaimsWinsThoughItCameAgain`, and the comparison with the model.
