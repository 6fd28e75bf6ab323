# Events that waited for the cluster reached a deleted tenant's successor

- **Found by** a model testing the connectors.
- **It showed** with a Kafka source that held 100 records while it could not reach the cluster. The tenant was deleted and made again, and all 100 were saved in the new one.
- **Cause:** a call fixed its `last_deletion` only once a node had answered `GET /v1/key`, which was after the deletion.
- **Fix:** `kafka --tenant` pins its tenant at the start. In both clients, a call that has been kept from a node for a second takes the number that was known when it began.
- **Why a second:** an idle client's number can be hours old. Taking it at the first refused connection would turn each failover into a 410 for names that were reused long before.
- **Cost:** that needless 410 remains if such a client then waits for over a second. Its next call works.
- **Not covered:** records that are still in Kafka name a tenant only by its name. They go to its successor with `--tenant-from`, or after a restart, as records that were meant for the successor must.
- **Tests:** `PinnedTenantTest`, and `test_links_that_had_to_wait_mean_the_tenant_of_their_beginning`.
