# A redelivery from a fast clock brought an erased person back

**Found** by a model testing erasure under wrong clocks. After her erasure, a Segment event from a clock over 30 days fast got
`erased`. It came again once its time was believed, and was applied.

**Cause.** An ignored time was noted only for the identifiers that counted in the link.

**Fix.** In the fifth edition `Barring` notes it for the erased ones too.

**Cost.** One hash at the home for each. It bars the redelivery only while she has not returned by another link.

**Test.** `LateEventsAfterErasureTest.aLinkWhoseTimeWasIgnoredAfterTheErasureDoesNotBringHerBackLater`.
