# After a salvage, a `release` can be `stale` although it is the newest (open)

- **Found by** a model testing [a fix of the salvage](salvage-keeps-older-mark.md) on real nodes. It is older than that fix.
- **It shows** when a pair had an `unsure` link dated 20 days ahead, and was then retracted. After a salvage, a `release` at the present linked 68 to 80 of 150 such pairs, and all of them without one.
- **Cause,** from reading the code: a record has a mark and the time of its retraction. A salvage repeats it as one `unlink` at the mark, so the retraction is dated 20 days ahead too.
- **No fix was tried.** It would take a stated retraction with both times. It was found in the last hour, after three small changes to the salvage had each brought in a wrong merge.
- **Test,** expected to fail: `SalvagedMarksTest.aReleaseStillLinksAPairWhoseMarkIsFromAFastClock`.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
