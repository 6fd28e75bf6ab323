# A node that had just started answered late on a busy machine

- **Found by** a model checking known issues, with a node on a twelfth of a core.
- **It showed** as 8.3 to 9 seconds for a `PUT`, and 2 seconds for calls with `timeout=500`. The same calls a second time were on time.
- **Cause:** the first requests load and link over 300 classes, before their timers start and after they fire.
- **Tried first:** one time limit for each request, and loading the JSON and metrics libraries at the start. The calls were still late.
- **Fix:** before it listens, a node serves a lookup, a write and a call with an unknown key of its own, on a loopback port that takes no other connection. Without the third, one run in three still had a call at 1.0 seconds.
- **Cost:** the node listens later by the time that its first callers used to wait, about 0.2 seconds on an idle core. TLS is not rehearsed.
- **Test:** `NodeProcessTest.hasServedCallsOfItsOwnBeforeItListensAndCountsNone`.
- **No fix is possible** for a node that gets no CPU at all, since it can send nothing. `LateAnswersTest.aStarvedNodeKeepsToItsLimits` is expected to fail.
