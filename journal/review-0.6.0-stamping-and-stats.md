# A second reading of stamping, moving in, stats and the audit's repair

A model that wrote none of this used real nodes of 9674843e, a real Kafka broker and Chromium, on three busy cores. Each trial ran once. All verdicts are model-labelled.

## What broke

| Finding | Outcome |
|---|---|
| An erased person's late link got the ID of her phone's next holder if it also had a new cookie. The first fix, 4b6563f3, still gave it for two cookies | [Fixed](bugs/erased-link-gets-next-holders-id.md) from level 3. Until an upgrade is finalized, such a link still gets his ID |
| The same happens if her link, her erasure and the next holder's link are in one request | [Fixed](bugs/erased-link-gets-next-holders-id.md) after this reading. Ending a request at each erasure would have cost a round trip for each |
| `import --group-by` linked catch-alls with a digit, such as `unmatched_2026` | [Fixed](bugs/catch-all-group-linked.md). `anonymous_0` and `1970-01-01` were fixed later |

## What held

| Subject | Trial | Result |
|---|---|---|
| Stamping | 240,000 records of three tenants in four partitions, with erasures and forged stamps. One tenant was spread, and one had a quota of lookups. Two sources; three nodes and three sources killed in turn, and a source paused | None lost, reordered or changed. No ID was wrong or missing, or shared by two people. 4,793 repeats |
| The source's keys | Each of a tenant's five scopes | `write`, `resolve` and `read` exit with 1 and write nothing. With `enrich`, an erasure is a dead letter |
| Python's sender | 80,100 links of a whole and a spread tenant through two kills. On 0ac4520c, 200 beside two nodes of 0.5.1 | Every ID was right, and the 80,100 came in order |
| The fix for one request, 7bd7eb50 | 40,000 events through Python's sender, of which none, 0.2% or 5% were erasures | Her link had no ID, and nobody else's lacked one. The resends cost: 2.4, 5.9 and 11.2 seconds, and up to 40% more log entries |
| Catch-alls | 26 names, and groups of six emails, six phones or 12,000 cookies | All refused, but for the five above |
| Sound groups | UUIDs, base 62 and counters as IDs | All whole. `alice` and `zed` among 150 names such as `bob7` are refused, as documented |
| The faster `import` | 70,000 dirty rows, against 7a7fba3a | The same 47,246 profiles |
| Stats | Against the export and the held pairs, whole and on four shards: aliases, hashes, erasures, blocks, giants and an expiry. 80 counts under writes | All exact |
| Keys | Each scope, of one tenant and of all | Stats need `read` or `admin` for that tenant. Activity needs `metrics` or the cluster's key, and names no tenant |
| Console | The Overview and Cluster pages, and 16 searches | The plots match the stats, and no script failed |
| Audit | 3,390 calls. One node of four was killed, then after the repair another, and both came back | No entry lost or listed twice. 2,694 lone lines had two copies within 26 seconds of the kill |
| `revert` | An idle tenant, whose clocks were 40 seconds slow or fast: while wrong, once set, and after a kill of all nodes | It asked for positions all six times, and took later times |

**Not tried:** the Java writers but through the source, the source beside 0.5.1, several brokers, Segment's format through Kafka, Parquet, and a large audit.

## The changed tests

- The deletion test in `console/access.test.ts` keeps both assertions, and also demands the notice. It no longer looks for the deleted name on the page that first loads, only on the next.
- `GroupedRowsTest`, `FeedFixture`, `OthersDeadLettersTest` and `Broker` changed only in signatures and helpers. The others only gained cases. None is weaker.
