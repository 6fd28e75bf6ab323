# One small SDK batch froze a node

- **Found by** a model testing the guards.
- **It showed** as 20 seconds without the protocol thread, for 2,000 empty events under a `context` of combining marks, or 3 seconds with phones.
- **Cause:** every event normalised the batch's context again, and NFC is quadratic in a run of marks.
- **Fix:** the context is normalised once, and a value with more marks than could fit in 512 bytes is refused before NFC.
- **Test:** `SegmentFormatTest.aBatchsContextIsNormalisedOnce`, `NormaliserTest.marksOutOfOrderCostNoMoreThanAFewTimesThoseInOrder`.
