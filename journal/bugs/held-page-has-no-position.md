# A page of held pairs showed no one position

- **Found by** a model comparing the documents' promises: every read was to name its `as_of`, and `held` did not.
- **It showed**, in a spread tenant, as a page that was true at no position, because each slice answered from its own.
- **Cause:** pair records have no versions, so a reply proves them only at its slice's very position.
- **Fix:** a page whose replies differ in position is overtaken, like any other read. After four tries the home answers it in a pause between epochs. The page names its `as_of`.
- **Cost:** in a spread tenant that is written all the time, most pages take those tries and that pause. A whole tenant pays nothing.
- **Tests:** `RacingReadsTest.soDoesEveryPageOfHeldPairs`, and `HeldPagesTest`.
