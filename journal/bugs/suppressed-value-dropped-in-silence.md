# A suppressed value was dropped in silence

- **Found by** a model testing the rules and erasure.
- **How it showed.** A recycled phone's next holder confirmed it. The admin key got `applied`, without `ignored`, and nothing was linked.
- **Cause.** The outcome had the places of the erased values, but the gateway listed only expired ones.
- **Fix.** They are listed as `erased`. Write and enrich keys are still not told, and the list of refusals keeps no such value.
- **Cost.** None.
- **Tests.** `ErasureCallsTest.onlyAnAdminIsToldWhichValueALinkLostToASuppression`.
