# Answers came late just after a start

**Found by** the promise check. Its `field` part failed `timing` in several runs, always within a second or two of a node's start. We had blamed the busy machine,
but on 8 cores of its own a write still took 7,956 ms of the 8,000 allowed.

**The node's share.** In a wall-clock profile of the first 1.5 seconds, the HTTP threads spent about a third of their busy time building `FillerDigests` or waiting for it.
That class hashes every usual placeholder when the first digest comes. Meanwhile they read no request and ran no timer. The [rehearsal](k11-late-after-start.md) had only a plain login.
It now also parses a digest, a phone number, an email and a value beyond ASCII. The node listens later by that time. `ColdStartTest` failed before.

**The check's share.** It timed calls on the thread that also makes and records them. When the calls of an outage ran out together, that thread stood still for up to 1,459 ms.
Calls are now sent and timed on a thread that does nothing else. The limits and the workload are the same. The spans are narrower, so freshness is judged more strictly.

Five nodes on 8 cores of a busy virtual machine were rebooted three times under the load of `field`. Each of the 15 starts gives its latest answer, in ms past the call's `timeout`. The limit is 1,000.

| Node | Calls timed on | Least | Median | Most |
|---|---|---|---|---|
| Fixed | The clients' thread | 428 | 1,095 | 1,926 |
| As it was | Their own thread | 415 | 573 | 831 |
| Fixed | Their own thread | 127 | 213 | 513 |

**What is left.** A cold loop is held for up to 0.7 seconds by one task of its replay, and a connection that has moved there waits for it. Only one country's phone plan is loaded in advance.
