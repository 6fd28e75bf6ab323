# Yesterday's `unsuppress` lifted today's suppression

**Found** by a model testing erasure.

**Cause.** The op ignored its time, unlike `unblock` and `release`.

**Fix.** The fifth edition keeps a suppression's time in its floor, and an older `unsuppress` is `stale`. The floor's own
time would not do: each refused link raises it, so a fast clock could forbid every `unsuppress` for a month.

**Cost.** A few bytes for each suppressed identifier. A suppression from before the upgrade
has no time, and any `unsuppress` lifts it. An `unsuppress` with the time 0, which a restore sends, lifts any.

**Test.** `LateEventsAfterErasureTest.anUnsuppressMustBeAsNewAsTheSuppressionThoughNotAsTheFloor`, and the naive model.
