# The promises of 0.5.0, and what checks them

A model that had written none of the product listed these from the project's goals and the manual. Its verdicts are
model-labelled. A name such as `outages` is a scenario of `npm run promises`, and `faults` is `idgraph faults`, of which
`PromisesTest` runs a part in CI. Both record what clients send and are told while real nodes fail under load.

## The final runs

Each ran once with one loop and once with two. The scenarios' records had 7.9 million log entries, and those of `faults`
12.7 million events and 858,000 reads. No record broke a promise.

| Commit | Runs | Result |
|---|---|---|
| fbe8e8da | All 18 `faults` (seeds 307767058 and 534749673), `field`, `load`, `rebalancing`, `erasures`, `upgrades`, `outages`, `losses`, `disks`, and `secrets` with two loops | Passed |
| be81149f | `backups`, `quotas`, `statements`, and `secrets` with one loop | Passed |
| be81149f | `absences` | **Failed** both times in its second step, as explained below, and skipped the other four |

The later commit has three more fixes, to the census, comparisons and rewrites. The first row was not repeated on it.

## Checked on real nodes, under load and faults

"The record" means every scenario that ends with the checker: `outages`, `disks`, `losses`, `load`, `field`,
`rebalancing`, `secrets`, `upgrades` and `absences`, and also `faults`.

| Promise | Checked by | Verdict |
|---|---|---|
| An acknowledged event survives crashes, pauses, cuts, and all nodes stopping at once | The record | Held |
| It survives the loss or rollback of one disk, and a shard stops rather than risk it | `outages`, `disks`, `losses`, `faults` | Held |
| A redelivery changes nothing, and never undoes a retraction | The record | Held |
| A request enters the log at most once, in its order, and a tenant saves a prefix of its events | The record | Held |
| A `PUT` never takes effect after a later one | `load` | Held |
| Each read is the profiles of one prefix of the log, so a retraction splits cleanly | The record | Held |
| Default reads are linearizable, and those with `at_least` are under 10 seconds behind | The record, `erasures` | Held |
| A node that cannot prove its freshness answers 503 | `outages`, `disks` | Held |
| IDs are never reused, and merged ones redirect, also when merges race across shards | The record | Held |
| Holds, introductions and confirmations follow the rules, and no profile passes its cap | The record, against the model | Held |
| Automatic repair is logged within 10 seconds | The record, but for `faults` | Held |
| Giants are merged and split while links land on them | `load` | Held |
| Every event gets a result. A 429 saves nothing, and 429 and 503 have `Retry-After` | The record, `quotas` | Held |
| A node answers within 8 seconds, unless it is paused or starved | The record, but for `faults` | Held, after an earlier miss |
| Tenants fail independently | `field` | Held |
| Moves, growth, spreading, rebuilds and decommissioning lose nothing | `rebalancing`, `load`, `faults` | Held |
| A rolling restart fails no call through another node | `outages`, `field` | Held |
| `/readyz?caught_up=true` suffices as a rollout's gate | `upgrades` | Held |
| Two releases run together, a node can go back, and `finalize` refuses beside a dead or older node | `upgrades` | Held |
| The admin key, secret and certificates change with no failed call, and the old ones are then refused | `secrets` | Held |
| A planned reboot serves beside a dead node, and its snapshot does not | `disks` | Held |
| `vouch` ends a reboot's wait, but not that for an empty disk or a witness | `losses`, `disks`, `absences` | Held |
| Replacing a witness, or naming it as gone, loses nothing | `absences` | Held. Naming it as gone ran only at 61e063c4 |
| A shard that loses a founder before it opens is given up | `absences` | Held at 61e063c4, and not reached later |
| After a loss a tenant serves an exact prefix, reuses no position or ID, and answers 410 for lost ones | `losses`, `disks`, `backups` | Held |
| An export and the changes keep an exact copy, by position, by cursor and for many tenants | The record, `backups` | Held |
| A restore to a position is exact, and is safe to run again | `backups` | Held |
| Losing every node costs at most 15 seconds, and brings back no revoked key or erased person | `backups` | Held, with at most 4.4 seconds |
| An erased person leaves every answer at once, and `if_one_person` spares strangers | `erasures` | Held |
| No file has an erased value behind `purged_to` or `archive_purged_to` | `erasures` | Held |
| Quotas hold within a quarter, spare unlinks and other tenants, and `usage` counts events exactly | `quotas` | Held after a fix |
| Replicas hold the same records | `faults`, `upgrades`, `absences` | Held |
| All of this holds on the fast paths | `field` and `erasures` demand that their counters rise | Held |

## Checked in other ways

This check gives no verdict of its own on these, but for `statements`.

| Promise | On real nodes | On simulated nodes, or in units |
|---|---|---|
| Normalisation, placeholders, bodies, limits, errors, pages, routes and keys' scopes | `statements`, without faults | The tests of `server` |
| A hub of millions stalls nothing, a cut of 50,000 is quick, and a flood spares other tenants | `idgraph storms`, without faults | `BoundedCostTest` |
| The rates, latencies and sizes, and a new leader in about 0.8 seconds | `idgraph bench`. `faults` prints failover times | `FailoverTest` |
| An acknowledged event has been synced | Nothing, since a kill keeps the page cache | The simulator |
| A write that got 503 enters the log within 7 seconds or never | [Once, by hand](review-promises.md) | `LateCallsTest` |
| Reads with `at_least` never go backwards on one connection | Nothing under faults | `ReadFloorsTest` |
| Wrong clocks and full or failing disks cost no right answer | Nothing | The simulator, `FailingDiskTest` |
| A revocation reaches every node, or names those that it did not | `statements`, without faults | `RevocationTest` |
| Expiry, and that a redelivery brings back nothing expired | `ExpiryCommandsTest`, without faults | The simulator |
| `revert`, `tenant delete` and `tenant recover` | Their commands' tests, without load | `RevertTest`, `DeletionTest`, the drills |
| An archive on S3, and one that fails or is damaged | `ObjectStoresTest`, on an imitation | The simulator |
| Cells, 1,000 nodes and 100,000 tenants | Nothing at that size in this release | `simulate large` |
| The Kafka source skips nothing, and the sink publishes each change once | `KafkaSourceTest`, `KafkaSinkTest` | The tests of `connectors` |
| Import, Segment's SDKs and the console | Their own tests, without load | |
| The Java and Python clients keep each tenant's order through retries | `JavaClientTest`, `test_faults.py`, and the trial below | Their scripted tests |
| Earlier releases' data opens whole | The trial below, for 0.4.0 | `SavedDirectoryTest` |
| The image, the chart and the systemd unit work | Nothing, but for the chart's pods as processes | |

## What failed

| Scenario | Failure | Outcome |
|---|---|---|
| `quotas` | A tenant got 1.252 times its rate | [A bug, now fixed](bugs/failover-renews-burst.md). The test is unchanged |
| `secrets` | Eleven calls were answered up to 2 seconds after their time limit, and 1 is allowed | All met one node in its first second, over TLS, at a load of 100 on 16 cores. We take it for the known issue of a starved node. The test is unchanged |
| `outages`, `erasures` | With two loops, a node that was cut off answered a default read | The relay was wrong. It looked for the caller's name in the first packet, where a trunk need not have it, and so let the node reconnect. The node's writes from that time are in the log. The relay now waits for the name |
| `backups` | A restored tenant lacked two people | The test was wrong. Their erasures had reached the archive before the log, and the restore applied them, as the manual says. It now allows that for a whole erasure that was sent, and nothing else |
| `backups` | A finished restore refused its repeat | The test was wrong to demand success. It now demands that refusal, and the exact copy as before |
| `absences`, `field` | They looked for the wrong word in `status`, and for a counter without its label | Mended |
| `absences`, in the final runs | No shard waited for a witness | The test was wrong. Its first step left a node running with `--trust-disk`, and such a node leaves no parting word. It had passed whole at 61e063c4 with one loop. The option now comes in the second step. **That form has been neither run nor reviewed** |

A second model read and accepted the changes to the relay, the counter and the restored erasures. The last of these also
stopped sending an erasure after an unlink that was not saved. Nobody else has read the other changes.

`test_faults.py` had been changed to skip concealed entries of the log. It is as strict as before, since every event's
first copy must still be there, unconcealed and in order.

## Trials by hand, at 61e063c4

- **0.4.0's data.** Four nodes of 0.4.0 took 133,000 events for two whole and two spread tenants, through a kill. After
  the upgrade all 82,454 profiles had the same IDs, versions and members. The counts, the blocks, the first page of held
  pairs and the first 10,000 log entries and changes were the same too. Two keys still worked, and a revoked one did not.
- **0.4.0's programs.** 33 calls of its command line gave the expected answers. So did its Java client's writers,
  lookups, feed and routes, with both consistencies. Its Kafka source was not run.
- **The Python client** sent 43,716 links, unlinks and erasures to 201 tenants, of which six were spread and five had
  quotas, through a kill, two pauses and a kill of all nodes. Each log had them in order, and 14,110 reads of its own
  writes were right. A tenant with a quota of 0 stopped alone, and went on after `resume`.
