# Review of 0.6.0: floods, starved nodes and the warm-up

A tester who wrote none of the code tried 4b6563f3 on three real nodes, which shared four cores of a crowded machine. Each trial ran once. **No loss, wrong answer or stall
was found,** and no product code changed. The verdicts are model-labelled.

## What held

| Trial | Result |
|---|---|
| Thirty senders flooded one tenant through `POST /v1/events` for 25 s. Beside them went 166 requests of 900 events: `tenant` first, last, twice, escaped or nested, similar names, invalid events and broken lines | Every result and `retry` count was right. Each tenant saved a prefix in order. No neighbour's event was handed back or misplaced. Neighbours were read back from their logs, and the flooding tenant's links by lookups |
| That tenant's retractions, alone or with only its neighbours' links | All 24,645 in large requests were applied. Single erasures and blocks took a median of 0.2 s, and at most 1.3 |
| The same for 35 s through a node that ran 10 ms in every 35. Then another node was killed, and the events were read back | It became `starved`, and gave 1,572 answers of 429 with `Retry-After: 0`. The 79 that we read back had saved nothing, and no acknowledged link was lost. All 45 single retractions were applied |
| All nodes, of two loops each, ran 30 ms in every 100, under 110,000 events a second | No leader went round, and about 75,000 a second were saved. When the CPU came back, one node looked well first, and took two leaderships. The others were `recovering` for 15 s, and passed `/readyz` |
| 24 busy processes beside all nodes, under 50,000 a second | No node counted as starved, and no leader changed |
| A server that answers only 429 with `Retry-After: 0` | The Python clients of 0.5.1 and 0.6.0 sent 13 and 16 requests in 5 s. The Java clients were only read: they add a growing pause |
| An upgrade from real 0.5.1 nodes under 100,000 a second, and the finalize | All three warmed up in turn. The two that finished were up after 38 and 45 s |
| A 0.5.1 node was killed while another node warmed up | That one was ready within a second, and a steady writer saw no gap of a second |
| A node was killed in its own warm-up | It warmed up again, and the scratch files went. The writer saw three gaps of up to 1.3 s, and lost none of its 3,360 links in the whole upgrade |

## What was found

- **Neither client tries another node after a starved node's 429,** since both take any 429 for the tenant's overload. They move only when the routes say `away`. This is from their code, and is a known issue.
- **The warm-up listens on six loopback ports from 10000 to 15999,** which the manual did not say. Their UDP twins stay bound until the node exits, and the scratch nodes' notes stay in `/dev/shm`. That is a known issue.
- **A retraction goes first only if its request has no link of its tenant.** That is as before, but the manual did not say so.
- **A node is `starved` if one loop is.** Two such nodes went on leading on their other loops, so all could be `away` at once. The clients then still pick one. The manual said that such a node leads nothing.
- With `--memory 2500m` and 50,000 events a second of 10,000 people, no node warmed up. We did not find out whether the rate or the memory ruled it out.

## Changed tests

| Test | Verdict |
|---|---|
| `FlowControlTest` | Stricter: calm in 5 s and not 8, the three old resend cases among eight, and four more tests |
| `field.check.ts` | As strict. The warm-up was off by default, so `--warm-up=0` keeps its timing and workload. But no fault test in CI has a node that is warming up |
| `LoadBalanceTest`, `LoadsTest` | Only constructors changed |
| `StarvedMachineTest` | It follows the new rule. A machine may take 50 minutes to be refilled, and not 2, but may no longer be within 10. Its 20 minutes now hold one trial, so `...IsTriedEverMoreRarely` no longer shows that the gaps grow |
| `Writes.isHandedBackUnread` in the record's checker | It allows no more than the manual. Skipped events share their part's reason, so one over its quota would be a false alarm, and not a missed fault |

## Not tried

A full tenant, a quota, Segment's events or pipelining beside the skip; a real CPU quota; TLS. A learner that sets no pace was only read: that change touches the pace and the kept log, and nothing that commits.
Whether a drain ends under full load is open.
