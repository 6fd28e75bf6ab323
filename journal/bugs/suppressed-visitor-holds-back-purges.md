# A suppressed visitor held `purged_to` back

- **Found by** a model testing the fix for [redeliveries](redelivery-escapes-purge.md), which caused it. No release has it.
- **It showed** when each visit of a suppressed person gave two links with one time, or out of order. `purged_to` stayed below her erasure, and so below all later ones.
- **Cause:** a refused link raises her floor, and any link under a floor counted as a redelivery.
- **Fix:** under the fifth edition a floor also keeps its time as the last erasure left it. Only a link up to that time is a redelivery.
- **Rejected:** exempting only a link at the floor's very time leaves those out of order. The suppression's time may be below that of an erased link, whose redelivery would then count as purged.
- **Cost:** about 7 bytes in a raised floor, and a floor lookup more for each identifier of a barred link. Visits from before the fifth edition, or from before a repeated erasure, count as erased links.
- **Test:** `PurgedToTest.norDoTheNewVisitsOfSomebodyWhoWasSuppressedEarlier`.
