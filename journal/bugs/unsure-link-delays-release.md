# A link from a fast clock made a release stale

- **Found by** a model testing the rules.
- **It showed** as `stale` for a release with the present time, for up to a day after an `unsure` link had met the pair's retraction.
- **Cause:** such a link raises the mark, so that its resend undoes nothing. It did so by retracting the pair again at its own time.
- **Fix:** the retraction keeps its time beside the higher mark.
- **Cost:** a few bytes for each such pair.
- **Test:** `OlderEventsTest.aLinkFromAClockThatMayBeFastDelaysNoRelease`.
