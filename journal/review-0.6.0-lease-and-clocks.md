# Review of the lease, the clocks and planned stops

By a model that wrote none of them, on real nodes of fd23e097. Each run was made once, under light load.

## What held

| Run | Result |
|---|---|
| Five nodes of two loops, from 0.5.1 one at a time, then finalized under kept-alive calls, lookups and polls | No keyed call failed on a running node, and `status` listed no problem |
| The control leader and another node cut off, and a key revoked | The last 200 came 21 seconds after the cut. An open export ended with the error, a restart gave no new lease, and the other three never refused |
| The control leader paused for 27 seconds, with calls in its sockets | 401 for the revoked key, and 200 for another |
| Two of the control group dead for a minute, and a third node restarted. Then a node added and decommissioned | No keyed call got 503 |
| One clock of five an hour fast or slow, also across restarts | Every `erase` without a `ts` was saved |
| All clocks stepped by 5 seconds | Three of 140 got 503 |
| Two clocks wrong alike, two right and one node down, after a restart | All four answered events with 503, and said why |
| One of two zones down, and the other restarted | An `erase` needs a `ts`. The log was still archived, and `backup now` worked |
| Eight planned reboots beside 0.5.1, two of them beside a dead node | No write was lost. Those two waited for `vouch`. `stalled_shard` showed only while nodes were missing or returning |

A poll could not be held open until the lease ended, since it fails once its shard is out of reach. Expiry goes by events' own times and a sure clock, and
never by `received_at`; that was read, not run.

## What broke

- [A revert by times stopped at an entry from a wrong clock](bugs/revert-stops-at-a-wrong-clock.md).
- [Commands dated events by an unsure node](bugs/command-dates-by-an-unsure-node.md).
- **Open:** a new node is ready before its disk has saved the join. `MembershipTest` had been given a second's wait, as if its schedule had shifted. But without it
  a decommissioned node rejoins in 20 of 20 seeds, and in none before the lease. Having readiness wait for the leader's next answer and the save cures all 20.
  That shifts every test that adds a node, and one seed of `ForkTest` then splits the founders between the histories, which that test does not allow for.

## The changed tests

| Test | Verdict |
|---|---|
| `BackupWindowTest.assertPruned` | The old one was wrong: it fails 6 of 40 seeds on 0.5.1 too, if the clocks jump between an upload and its count. Its replacement believed the manifests, so it allowed any amount of log that they named. Now only a shard's last upload before the snapshot may stay, and only if a manifest needs it. 40 seeds pass |
| `MembershipTest` | Eased. The original is back, as expected to fail |
| `ForkTest` | Lost its original timing. It now runs both |
| `LostPartsTest` | As strict. On 0.5.1 the node that it killed was the control leader too |
| `LookupTest` | As strict, by reading. It arranges what its unchanged assertions need |
| `rebalancing.check.ts` | Demanded more moves, but with a tenth of the growth during three faults. 0.5.1's test is back, and the three unaided moves are a second test |
| `SimulationTest` | As strict, by reading. The demands are the same, storms are no shorter, and 8 seeds of 11 have no aim |

The changes that this review made to tests have had no second reader.
