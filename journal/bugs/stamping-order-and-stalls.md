# The stamping source reorders a partition, ignores new ones, and can stall

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** models testing the connectors.
- **It showed** in four ways. With `--tenant-from`, a partition's records came out tenant by tenant. A partition that both topics gained went to an old one. A record at the topic's limit ended the source at every start. Thirty tenants over their lookup quota held up another for 96 seconds.
- **Cause,** as read: results are handed over for each tenant, the output's partitions are counted once, the copy is larger and not compressed, and slow tenants count as busy.
- **Proposed:** hand over in the partition's order unless a tenant has to wait, count again at a new partition, compress, and do not count tenants that are behind.
- **Test:** `StampedRecordsTest.aPartitionOfSeveralTenantsKeepsItsOrder`, and `KafkaStampTest.aPartitionThatBothTopicsGainKeepsItsNumber` and `whatTheInputTookFitsAnOutputWithTheSameLimit`, which are expected to fail. The wait has none yet.
