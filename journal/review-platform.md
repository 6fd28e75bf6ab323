# A review of quotas, the feed and the Kafka connectors

The trials ran on three to six real nodes of two loops each, with one real broker, on a busy machine. Each ran once. The verdicts are model-labelled.

| Trial | Result |
|---|---|
| 420 tenants, nearly all on one partition, from offsets that 0.4.0 committed. 400 were at their quotas, and then caught up. Two kills, and a second source that came and went | All 302,600 events were saved, in each tenant's order. Nothing that 0.4.0 had committed came again. 175,086 others did, and usage counts those |
| Five readers of 430,600 changes during the writes, three of them near the edge of the blocks | Each got exactly the acknowledged positions |
| All three nodes decommissioned, then a purge, with the sink running | The changes were whole, the value was in no file, and the map equalled the exports in 430,602 keys |
| Two disks lost, and the cluster restored from an older third with cold files | The 300,000 true changes, and 410 for a lost position |
| `redirects` and `former_ids` against lookups by ID, after 4,800 random links, unlinks and erasures | All 561 IDs agreed |
| 12 open calls of revoked keys, 10 kinds of key, and 12 odd bodies | No leak |
| Ten floods through two kills | Batches of up to 3 seconds' worth got 0.9 to 1.2 times the rate. No count fell. [Larger ones passed their quotas](bugs/large-batch-passes-quota.md) |
| The sink beside a lone broker with Kafka's default transaction settings | It reported only a timeout, each minute. It now names the settings |

On simulated time, [moves outran cold files](bugs/moves-outrun-cold-files.md), and [a fast catch-up left a gap in them](bugs/catch-up-leaves-cold-gap.md).

An unlink or erasure in a topic still waits behind its tenant's refused links. Letting it overtake would break the promised order, and an erasure would miss the members that those links add.

## Changed tests

| Test | Verdict |
|---|---|
| Three `FeedTest` cases with more steps, and that on kept fetches | As strict: the same ends and the same bounds on memory |
| Two `FeedTest` cases on small polls | They bound a step by records where they bounded it by time, which went with the waiting. A step without an end still fails them |
| `CutLogTest.whileRecordsWaitForRoom` | As strict: it still requires that records wait when the log is cut |
| The kill test of `KafkaSourceTest` | Only its pacing changed |
| `ColdHistoryTest`'s reader | As strict: it asks again only when overloaded, ten times at most, and checks the same positions |
| `ErasureCommandsTest` | As strict: it follows the command's new words, and also checks the API's refusal |
| `ColdHistoryTest.aFloodLosesOnlyItsOwnOldest` | As strict: two histories share twice the disk, and the flood must still lose its oldest within the same bounds |
