# A small node refused a batch of repeated links for ever

- **Found by** the promise check, whose filler was then changed to links without pairs.
- **How it showed.** 3,500 copies of one long link got 429 for 90 seconds, though they would store 12 KB.
- **Cause.** A write needs room for twice the most that its pairs could store, and each copy was counted.
- **Fix.** Events with the same identifiers count once towards room. The limits on work still count each. A batch whose different
  pairs might not fit still gets 429, and is told to send fewer.
- **Test.** `MemorySharesTest.aRepeatedLinkNeedsRoomOnlyOnce`. The check has its first filler again.
