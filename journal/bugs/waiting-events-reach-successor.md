# Events that waited for the cluster reached a deleted tenant's successor

- **Found by** a model testing the connectors.
- **It showed** with a Kafka source that held 100 records while it could not reach the cluster. The tenant was deleted and made again, and all 100 were saved in the new one.
- **Cause:** a call fixed its `last_deletion` only once a node had answered `GET /v1/key`, which was after the deletion.
- **Fix:** `kafka --tenant` pins its tenant at the start. In both clients, a call that has been kept from a node for a second takes the number that was known when it began.
- **A wrong turn:** at first any number would do. A model testing the fix had a name reused while a source was idle, and after a later outage 100 of 100 records of the new tenant became dead letters.
  So a number counts only if it was heard in the 2 seconds before the wait began. `kafka --tenant-from` asks for it every second. Another client that was idle means the tenant that it finds.
  Python's at first took a client for idle that had asked in vain for 2 seconds, as another such model found.
- **Not covered:** records that are still in Kafka name a tenant only by its name. They go to its successor with `--tenant-from`, or after a restart, as records that were meant for the successor must.
- **Tests:** `PinnedTenantTest`, `test_a_client_that_was_asking_all_along_means_the_tenant_from_before_the_outage` and `test_links_that_had_to_wait_mean_the_tenant_of_their_beginning`.
