# Review of 0.6.0: overload and the clients

A tester who wrote none of this code tried [the credit](credit.md) and [the senders](senders-under-overload.md) on real nodes, from f3eff9c0 to
18b63cfa. Three nodes and their senders shared three cores of a busy machine, and were cold. The verdicts are model-labelled.

## What broke

**A full tenant was waited for without limit.** It says `overloaded`, as a busy one does. On nodes of 128 MB, `import` still waited when it was
stopped after 190 seconds, while 0.5.1's failed after 137. A scheduled job that never ends alerts nobody, and waiting does not make room. The
writers now spend their retries on a full tenant. `import` failed after 128 seconds, named the cause and the remedy, and saved the other
tenant's row. The Kafka source's retries have no end in either release.

| How to know a full tenant | Verdict |
|---|---|
| A new error code | Programs that follow 0.5.1's manual would not retry it |
| A new field | A gateway would need a new `Failure` from the leader, so level 3 |
| **The message** | 0.5.1 has the same words. A shared answer has none, but a tenant that is handed back goes on its own path, and hears them there |

No test yet ties the node's words to the clients'. The Python test at first passed without the fix, and was made stricter.

**Python's `resolve` gave `None` for an invalid value,** so bad input looked like an unknown visitor. Asking alone after each miss would undo the joining for
callers who mostly miss. So `POST /v1/resolve` lists its `invalid` places, and only those are asked again. A node of 0.5.1 lists none, so there a joined one is still
`None`. Java's `resolve` is unchanged.

**The manual said that a retry never reaches a remade tenant.** That holds only from level 3. At level 2 both Python calls and an import for many tenants reached it.

Two faults are left, in the known issues.

- **A cluster that refuses everything parses everything.** In the model it parsed 2,000 of 2,000 requests, where the write window's test allowed 60. A refusal
  keeps its credit for a quarter of a write's time, and a full cluster's last writes were quick. On real nodes, 584 refused requests of 5,000 events took 5.8
  core-seconds, and an erasure beside them 0.14 s.
- **A flooded tenant's own retractions seem to wait longer.** Their median was 0.8, 1.3 and 1.1 s, and 0.9 and 0.5 s on 0.5.1. The longest took 3.9, 6.3 and 6.6 s against
  2.0 and 2.7, though those over 6 may have met the pause that followed. None got 429, and a quiet tenant's took 0.1 s in both releases. The
  4 MiB that a tenant may now have proposed are the suspect, which was not tested.

## What held

130 senders wrote to 12 tenants, on their own paths and in shared requests, some pipelined, chunked or packed. Twelve more hung up before, within or after
their bodies, uploaded slowly or sent rubbish. One node was paused for 3 seconds, and another killed. Each part began and ended with a cookie of its own, which was looked up afterwards.

| Check | Three runs at level 3, and one beside a node of 0.5.1 |
|---|---|
| Acknowledged parts are there, and refused or cut ones are not | Yes, for about 9,000 parts a run |
| No part is saved in half, or behind an unsaved one of its connection | Yes |
| Admitted and waiting bytes return to zero | Yes, in the three runs whose gauges were read |
| Memory, of 512 MB | At most 373 MB in those |
| A quiet tenant's links are never refused | Yes. 0.5.1 refused about a quarter |

At level 3, four senders that were retrying when their tenants were remade got `tenant_deleted`, and the successors stayed empty. 0.5.1's Python tests pass
against these nodes with its own client, and its `import` works.

Not tried: the Kafka source, TLS, spread tenants, a rebuild at level 2, and a node of 0.5.1 that is slow.

## The changed tests

| Test | Verdict |
|---|---|
| `aFullShardDelaysNoOthers`, and a flood beside refusing shards | Lost without need, since the new model had no shard that refuses. They are back as `FullShardsTest` |
| `littleIsParsedForAClusterThatRefusesAll` | The property went with the test: see above |
| A flood in `FlowControlTest` | Weaker, as the product is. It was given 8 s to calm and not 2, and a slow cluster may queue for 2.5 s and not 0.7. `FullShardsTest` needs that bound too, with 1.9 s |
| The eight cases of a backed-up shard | The three that are left have the same bounds. A shard that takes some parts and refuses others is no longer covered |
| `aMinorityThatIsVeryLateNarrowsTheWindow`, `AdmissionQueueTest`'s three, `MomentTest`, `DeletionAgeTest` | Their mechanisms are gone. But a request that is refused at the door no longer hears that the cluster is full |
| `PacedShardTest`, and the clients' tests of a machine that stood still | Stricter |
| `oneThatBeganAfterTheDeletion…` and Python's twin | Weaker, and rightly: the case that they lost now fails explicitly, and the guarantees list it |
| `aQuotaStillSpendsTheTimeForRetries` | It accepts any failure, but still catches a wait without end |
| `aWritersDoubtEndsWithItsEvents`, `RoutingTest`, Python's dating of links | As strict |
