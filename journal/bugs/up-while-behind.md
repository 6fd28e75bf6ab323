# A node cut from a shard's leader was shown as up

**Found by** a model that checked a record of clients' requests under faults. The manual's rolling restart then stopped the shard.

**Cause.** A replica that heard no leader took it that there was none to be behind.

**Fix.** A node whose replica has been out of touch for 5 seconds, while the control leader knows a leader of that shard, is
`recovering`.

**Test.** `AlarmsTest.aNodeThatIsCutFromAShardsLeaderIsNotUp`.
