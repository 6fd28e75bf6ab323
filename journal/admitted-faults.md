# What became of the faults that 0.3.0 admitted

A model listed every fault that the journal, the documents' limits and the developers' notes admitted at 0.3.0, as K1 to K63, and
every place where two pages disagreed, as Z1 to Z27. *Open* means that the [list of known issues](../docs/known-issues.md) has it.

| | Fault | Outcome |
|---|---|---|
| K1 | Unmarked snapshots reuse positions and IDs | [Fixed](bugs/k1-snapshots-reuse-ids.md), but for [an unacknowledged write](bugs/lost-tail-reuses-ids.md), which is open |
| K2 | A disk goes back with its note | [Fixed where a peer can know](bugs/k2-left-behind-directory.md), and otherwise open |
| K3 | An old tenant that is set aside can only be emptied | [Fixed where its shards agree](bugs/old-tenant-cannot-be-recovered.md). Otherwise a salvage keeps most, and the rest is open |
| K4 | One lost disk stalls a young shard | [Fixed](bugs/k4-young-shard-one-loss.md) |
| K5 | A reboot stops a degraded shard | [Open](bugs/reboot-stops-degraded-shard.md) |
| K6 | Revoked keys return after a loss | [Fixed where a node knows](bugs/k6-revoked-key-returns.md), and otherwise open |
| K7 | A write key is believed | [Open](bugs/write-key-is-believed.md) |
| K8, K28 | Wrong or unreadable entries | Partly fixed, and open: [believed](bugs/wrong-entry-is-believed.md), [unreadable](bugs/unreadable-entry-stops-node.md) |
| K9 | Many new tenants hang the control leader | [Did not show](bugs/k9-many-new-tenants.md); open for 1,000 machines |
| K10 | Versions go back on a connection | [Fixed](bugs/versions-go-back.md) |
| K11, K56 | Late answers, and files on the loop | Narrowed, and open: [a disk that stands still](bugs/k11-loop-waits-for-disk.md), [a node with no CPU](bugs/k11-late-after-start.md) |
| K12, K13, K38 | Planted bugs that were missed or deleted | All are [planted again](simulation.md#planted-bugs) |
| K14 | A follower never caught up | [Did not show](bugs/k14-k34-not-reproduced.md) |
| K15 | Strangers under the default policy | [Open](bugs/strangers-under-default-policy.md) |
| K16 | The upgrade splits people | [Fixed](bugs/k16-upgrade-splits-people.md) |
| K17 | Storms ran without `confirm_emails` | [They run with it](bugs/k17-storms-under-default-policy.md); the held email is open |
| K18, K62, K63 | Overload, and warm-up | No crash, hang or untrue status showed: see [below](#tried-on-real-processes). The waits and the lower rate are open |
| K19 | Cells never ran on real processes | Models testing the control plane and the operator's tools ran them on one machine, and found [bugs](bugs/cells-split-and-merge-for-ever.md). Open for real machines |
| K20 | A revoked key works on | [Fixed](bugs/k20-revoked-key-works.md) |
| K21 | A noticed restore reuses IDs | [Fixed](bugs/k21-restore-after-backfill.md) |
| K22 | A Segment event's time changes | [Fixed](bugs/segment-redelivery.md) |
| K23 | A restamped link undoes a retraction | [Open](bugs/restamped-link.md) |
| K24 | SDKs are told of success | [Fixed](bugs/sdk-not-told.md) |
| K25 | Unnoticed hubs | [Open](bugs/unnoticed-hubs.md) |
| K26 | `import` believes its columns | [Fixed where a file gives a sign](bugs/import-believes-its-columns.md), and otherwise open |
| K27, K41 | Nothing expires or is erased, and no secret can be changed | Open: each takes a feature |
| K29 | A large block fills the heap | [Fixed](bugs/block-kills-spread-nodes.md) |
| K30 to K33 | Workloads that were eased after a failure | The system is fixed: [moves](bugs/k30-growing-tenant-outruns-moves.md), [drains](bugs/k31-shard-fits-no-node.md), [repeated links](bugs/k32-repeated-links-refused.md), [`greed`](bugs/k33-greed-unjudged.md) |
| K34 | Leaders change with no fault | [Did not show](bugs/k14-k34-not-reproduced.md) in simulation; open for real machines |
| K35 | Calls fail at full size with no node down | Did not show on [six nodes](#tried-on-real-processes); open for full size |
| K36, K51, K52 | Tests that were eased | See [changed tests](changed-tests.md) |
| K37 | A 429 that was saved, by a duplicate across a restart | Cannot happen: the copies of a message share one TCP connection, which ends with the process. A model testing histories found none among 225,311 refused events |
| K39 | Nothing scrubs files | [Fixed](bugs/copies-rot-unnoticed.md) |
| K40 | A backup passes for its source | [Fixed once the copies have met](bugs/copy-passes-for-its-source.md), and otherwise open |
| K42, K43 | Suspends, and small clock errors | Fixed: [suspends](bugs/k42-suspended-machine.md), [clocks](bugs/one-machine-outvotes-clocks.md) |
| K44 | The Kafka source stops at a large record | [Fixed](bugs/k44-large-refused-record.md) |
| K45 | A neighbour expires history | [Fixed](bugs/neighbour-expires-history.md). A change of over 16 MiB is still not kept, and gets 410 |
| K46 | A new key's call is late | [Fixed](bugs/creation-waits-past-deadline.md) |
| K47 | An old ID follows its owner | [Open](bugs/redirect-after-split.md) |
| K48 | Piped gzip | [Fixed](bugs/piped-gzip.md) |
| K49 | Four voters rest on a phantom fifth | No fault showed. A staged test fails without it, and the library's version is pinned |
| K50, K53 | Claims that no run supports | [Testing](../docs/contributing.md#checking-the-promises) and [Simulator](../docs/contributing.md#the-simulator) say what each run covers |
| K54 | A long answer to a half-closed client | Did not show [again](#tried-on-real-processes) |
| K55 | Repair sweeps all held pairs | [Narrowed](bugs/repair-sweeps-all-held-pairs.md), and open |
| K57 | Never run for real | The Java SDKs and `ReplicasBehind`'s gauge [now have](#tried-on-real-processes). The systemd unit and vendors' own export files are open |
| K58 | Small wrong answers | Fixed: [`hotspots`](bugs/hotspots-miss-large-profile.md), [the console](bugs/console-outcomes.md), [recovery](bugs/recovery-repairs-again.md). A hub from before 0.3.0 may still be noticed a few partners late, which is open |
| K59 | `refused`, yet saved | [Fixed](bugs/refused-yet-saved.md) |
| K60, K61 | Tests that failed once | [The revocation](bugs/revocation-test-failed-once.md) is explained. [The mixed lookup](bugs/mixed-lookup-put-off.md) and ["cannot connect"](bugs/up-before-listening.md) each have a likely cause, which is fixed |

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
