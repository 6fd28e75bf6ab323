# `purged_to` passed an erased alias that was in the log

- **Found by** a model testing aliases, before 0.6.0.
- **How it showed.** A new link of only an erased alias was refused, but logged, and `purged_to` stayed at her erasure.
- **Cause.** Its time was above the floor, so it counted as a return, though an alias without an anchor never is one.
- **Fix.** From the seventh edition `Barring.screen` notes it as a redelivery.
- **Cost.** Such links hold the position back.
- **Tests.** `PurgedToTest.itFallsForARefusedLinkOfAnErasedAlias`.
