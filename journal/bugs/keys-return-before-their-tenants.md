# A Kafka source had its records refused during a restore

**Found by** a model testing the connectors: 171 of 300 erasures went to the dead letters as `unknown_tenant`.

**Cause.** The keys for every tenant came back with the first tenant, while the others were still unknown.

**Fix.** They come last, so such a sender is rejected, and commits nothing, until the run has ended. A tenant whose
restore failed is still unknown then. Holding the keys back for it would stop the senders of all others.

**Cost.** Those keys do not work for the tenants that are ready early.

**Test.** `RunningArchiveTest.aKeyForEveryTenantWorksOnlyOnceNoTenantWaitsForItsTurn`.
