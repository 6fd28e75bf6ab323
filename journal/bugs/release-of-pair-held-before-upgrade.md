# A release skipped a pair that an earlier release held with a later mark

- **Found by** a model testing the changes to the rules.
- **It showed** after an upgrade, as `held` for a release of a pair that a device with a fast clock had claimed and nobody had retracted.
- **Cause:** earlier releases did not store whether a held pair had been retracted, so its mark stood in for that time.
- **Fix:** any such retraction was made before the upgrade, so a release that is dated from the upgrade on is newer. The pair remembers that its retraction is only assumed. Late confirmations still go by the mark, since links are redelivered and releases have an `id`.
- **Cost:** such a release also passes a retraction that was dated ahead of the upgrade and then overridden by a link, as it did in 0.3.0.
- **Test:** `OlderEventsTest.aPairThatAnEarlierReleaseHeldCanBeReleasedBeforeItsMark` and the test after it.
