# A restore kept the time of a lifted suppression

- **Found by** a model checking records of requests.
- **It showed** when a suppression was lifted, an older one came late, and the tenant was restored to before both. The copy called an `unsuppress` stale that its source took.
- **Cause:** a restore only ever raised a suppression's time.
- **Fix:** it lifts its own suppression first if the later floor has a lower time.
- **Cost:** one more entry in such a restore.
- **Test:** `LateEventsAfterErasureTest.aTenantThatHasGoneBackLosesTheTimeOfALiftedSuppression`.
