# Review of upgrades, and the record check

A model that had written none of the changes tried the upgrades on real nodes, and checked clients' records against the promises.
It found no fault in the product, and one race in a test.

## Upgrades

It first read the changed formats and messages of the control group, shards, graph, replication and the archive's register, from d057aa4d
to e314c7d7. It found none that is sent or stored before the finalize.

| Run | Commits | Result |
|---|---|---|
| Three nodes go from real 0.5.1 to this release, back, and on to level 3. The load has an archive, erasures, expiry, purges, quotas, keys and remade tenants. Either release leads the control group, refills an emptied node, and restores. The first two runs have power losses and take all nodes back | 8fc1e77e, e314c7d7, 9eaa9591 | The records hold, and replicas are equal. The first run's script failed after the load, so its closing checks are missing |
| Five nodes of 0.5.0 are killed under load. Four start with this release, and are killed again as they start. The fifth comes with 0.5.0, and is then upgraded or decommissioned | 8fc1e77e, e314c7d7 | No acknowledged link is missing, in the tenants or their restored copies. The finalize waits for the fifth |
| Three nodes of 0.5.0 lose power, and two start with this release | 8fc1e77e | They serve after `vouch`. Until then `/readyz` blames nodes of the earlier release, but `status` is right |
| The manual's way back to 0.5.1 after the finalize | 8fc1e77e, e314c7d7 | Later erasures and a revocation stay. In the first run the script wrongly expected links that were dated 45 days ahead |

Not tried: S3 in a mixed cluster, and level-1 data with a full disk.

## The record

Five nodes with two loops each ran under kills, pauses, cuts, slow links, emptied and rolled-back disks, and power losses.

| Commit | Rows in the record | Log entries | Faults |
|---|---|---|---|
| 8fc1e77e | 99,053 | 45,780 | 11 |
| e314c7d7 | 126,721 | 71,177 | 17 |
| 9eaa9591 | 89,099 | 43,139 | 11 |

All of about 105 checks hold. They cover the brief's five promises, and the six of the [guarantees](../docs/guarantees.md). New checks cover
the default of `weak_joins`, that only `confirmed` and `release` confirm, `profile_of`, and revoked keys behind a cut of 45 seconds.
The checker noticed each of four corruptions of a record.

The checker was wrong three times. It was corrected, and judged the same records again:

- It did not know that a block undoes an introduction.
- It then took too many pairs for provisional. They are so only while the introduced login owns the profile, and has its match in it.
  That rule comes from the test kit's model, so this check is not independent of it.
- It refused `duplicate` for a `release` whose earlier attempt had an unknown outcome.

**Not checked:** wrong clocks and the dating of events; overload, apart from quotas; `import --confirmed`; a null `profile_id` for an erased
identifier; old quotas behind a cut; keys without a control group; retries with `last_deletion`; reverts; confirmed erasures; and all
of "After a larger loss". Expiry was judged only by comparing replicas and restored copies, and purges not at all.

## Changed tests

- **The power loss in `StoppedUpgradeTest`** was rightly changed, since rebooted nodes wait for all their peers. But no test then upgraded without a
  node after a power loss. A new case does, with `vouch`. It has run once.
- **`SavedDirectoryTest.aNodeStartedOnAnotherClusters...`** was flaky. Nodes are ready before a cold restore has ended, and the test stopped them
  then. Sometimes a replica had not been readmitted, and the test took away a disk that could speak for it. Two shards then rightly waited,
  and so did the census. A probe stalled in 1 of 8 runs under load. The test now waits until every node has caught up, and passed 20 of 20.
- **The tests that moved from levels 1 and 2 to 2 and 3** are as strict, and the deleted ones tested deleted code. `RestoreAcrossUpgradeTest` no
  longer replays a log from the fourth edition into the fifth, which clusters from level 1 still do. The five-node runs above restored
  across that step, with plain links and one erasure only.
