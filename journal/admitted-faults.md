# What became of the faults that 0.3.0 admitted

A model listed every fault that the journal, the documents' limits and the developers' notes admitted at 0.3.0, as K1 to K63, and
every place where two pages disagreed, as Z1 to Z27. *Open* means that the [README](../README.md#known-issues) has it.

| | Fault | Outcome |
|---|---|---|
| K1 | Unmarked snapshots reuse positions and IDs | [Fixed](bug-k1-snapshots-reuse-ids.md), but for [an unacknowledged write](bug-lost-tail-reuses-ids.md), which is open |
| K2 | A disk goes back with its note | [Fixed where a peer can know](bug-k2-left-behind-directory.md), and otherwise open |
| K3 | An old tenant that is set aside can only be emptied | [Fixed where its shards agree](bug-old-tenant-cannot-be-recovered.md). Otherwise a salvage keeps most, and the rest is open |
| K4 | One lost disk stalls a young shard | [Fixed](bug-k4-young-shard-one-loss.md) |
| K5 | A reboot stops a degraded shard | [Open](bug-reboot-stops-degraded-shard.md) |
| K6 | Revoked keys return after a loss | [Fixed where a node knows](bug-k6-revoked-key-returns.md), and otherwise open |
| K7 | A write key is believed | [Open](bug-write-key-is-believed.md) |
| K8, K28 | Wrong or unreadable entries | Partly fixed, and open: [believed](bug-wrong-entry-is-believed.md), [unreadable](bug-unreadable-entry-stops-node.md) |
| K9 | Many new tenants hang the control leader | [Did not show](bug-k9-many-new-tenants.md); open for 1,000 machines |
| K10 | Versions go back on a connection | [Fixed](bug-versions-go-back.md) |
| K11, K56 | Late answers, and files on the loop | Narrowed, and open: [a disk that stands still](bug-k11-loop-waits-for-disk.md), [a node with no CPU](bug-k11-late-after-start.md) |
| K12, K13, K38 | Planted bugs that were missed or deleted | All are [planted again](../docs/simulator.md#planted-bugs) |
| K14 | A follower never caught up | [Did not show](bug-k14-k34-not-reproduced.md) |
| K15 | Strangers under the default policy | [Open](bug-strangers-under-default-policy.md) |
| K16 | The upgrade splits people | [Fixed](bug-k16-upgrade-splits-people.md) |
| K17 | Storms ran without `confirm_emails` | [They run with it](bug-k17-storms-under-default-policy.md); the held email is open |
| K18, K62, K63 | Overload, and warm-up | No crash, hang or untrue status showed: see [below](#tried-on-real-processes). The waits and the lower rate are open |
| K19 | Cells never ran on real processes | Models testing the control plane and the operator's tools ran them on one machine, and found [bugs](bug-cells-split-and-merge-for-ever.md). Open for real machines |
| K20 | A revoked key works on | [Fixed](bug-k20-revoked-key-works.md) |
| K21 | A noticed restore reuses IDs | [Fixed](bug-k21-restore-after-backfill.md) |
| K22 | A Segment event's time changes | [Fixed](bug-segment-redelivery.md) |
| K23 | A restamped link undoes a retraction | [Open](bug-restamped-link.md) |
| K24 | SDKs are told of success | [Fixed](bug-sdk-not-told.md) |
| K25 | Unnoticed hubs | [Open](bug-unnoticed-hubs.md) |
| K26 | `import` believes its columns | [Fixed where a file gives a sign](bug-import-believes-its-columns.md), and otherwise open |
| K27, K41 | Nothing expires or is erased, and no secret can be changed | Open: each takes a feature |
| K29 | A large block fills the heap | [Fixed](bug-block-kills-spread-nodes.md) |
| K30 to K33 | Workloads that were eased after a failure | The system is fixed: [moves](bug-k30-growing-tenant-outruns-moves.md), [drains](bug-k31-shard-fits-no-node.md), [repeated links](bug-k32-repeated-links-refused.md), [`greed`](bug-k33-greed-unjudged.md) |
| K34 | Leaders change with no fault | [Did not show](bug-k14-k34-not-reproduced.md) in simulation; open for real machines |
| K35 | Calls fail at full size with no node down | Did not show on [six nodes](#tried-on-real-processes); open for full size |
| K36, K51, K52 | Tests that were eased | See [changed tests](changed-tests.md) |
| K37 | A 429 that was saved, by a duplicate across a restart | Cannot happen: the copies of a message share one TCP connection, which ends with the process. A model testing histories found none among 225,311 refused events |
| K39 | Nothing scrubs files | [Fixed](bug-copies-rot-unnoticed.md) |
| K40 | A backup passes for its source | [Fixed once the copies have met](bug-copy-passes-for-its-source.md), and otherwise open |
| K42, K43 | Suspends, and small clock errors | Fixed: [suspends](bug-k42-suspended-machine.md), [clocks](bug-one-machine-outvotes-clocks.md) |
| K44 | The Kafka source stops at a large record | [Fixed](bug-k44-large-refused-record.md) |
| K45 | A neighbour expires history | [Fixed](bug-neighbour-expires-history.md). A change of over 16 MiB is still not kept, and gets 410 |
| K46 | A new key's call is late | [Fixed](bug-creation-waits-past-deadline.md) |
| K47 | An old ID follows its owner | [Open](bug-redirect-after-split.md) |
| K48 | Piped gzip | [Fixed](bug-piped-gzip.md) |
| K49 | Four voters rest on a phantom fifth | No fault showed. A staged test fails without it, and the library's version is pinned |
| K50, K53 | Claims that no run supports | [Testing](../docs/testing.md) and [Simulator](../docs/simulator.md) say what each run covers |
| K54 | A long answer to a half-closed client | Did not show [again](#tried-on-real-processes) |
| K55 | Repair sweeps all held pairs | [Narrowed](bug-repair-sweeps-all-held-pairs.md), and open |
| K57 | Never run for real | The Java SDKs and `ReplicasBehind`'s gauge [now have](#tried-on-real-processes). The systemd unit and vendors' own export files are open |
| K58 | Small wrong answers | Fixed: [`hotspots`](bug-hotspots-miss-large-profile.md), [the console](bug-console-outcomes.md), [recovery](bug-recovery-repairs-again.md). A hub from before 0.3.0 may still be noticed a few partners late, which is open |
| K59 | `refused`, yet saved | [Fixed](bug-refused-yet-saved.md) |
| K60, K61 | Tests that failed once | [The revocation](bug-revocation-test-failed-once.md) is explained. [The mixed lookup](bug-mixed-lookup-put-off.md) and ["cannot connect"](bug-up-before-listening.md) each have a likely cause, which is fixed |

## Pages that disagreed

| | Outcome |
|---|---|
| Z1, Z2, Z14 | The stronger promise stands, and what still breaks it is open: K11, K1 and K55 |
| Z3 | Pages of `held` and `blocked` now have `as_of`. `log`, `changes` and `GET T` name their positions |
| Z4, Z18, Z21, Z25 | The product changed: the status, the alert, revocation and the exit code |
| Z5, Z6, Z8 to Z11, Z17, Z20, Z22 to Z24, Z26, Z27 | The pages now agree on what the product does |
| Z7 | The README claims it only for people who sign in. Guests are K15 |
| Z12, Z13, Z15, Z16, Z19 | The measured figure stands. That makes some promises [narrower](promises-compared.md) |

## Tried on real processes

Each once, at `63aa1c87`, on one machine that had other load.

| | What ran | Result |
|---|---|---|
| K35, K62 | Six new nodes on four cores, 2,400 tenants, 15,000 events a second for 30 s | No call failed or was retried |
| K18 | The same nodes, offered 300,000 a second for 40 s | They saved 69,000 a second, and the check of answers passed. Afterwards all were `up`, had logged no warning, and took ten writes in under 100 ms each |
| K54 | 30 exports of 43 MB to clients that had closed their half | All whole |
| K57 | Both Java SDKs sent 10,000 events while the leader was killed, twice, and paused, once | All 30,000 were reported as sent, and were there |
| K57 | A follower was paused under writes | `idgraph_replicas_behind` rose when it went on, and was 0 a second later |
