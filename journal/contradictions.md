# Where 0.5.0's documents contradicted each other

A model that had written none of them listed 15 pairs. The product should keep the stronger statement of each.

| The stronger statement | State |
|---|---|
| A failed pipelined write stops the later ones | Kept, but for a short `timeout`. See [the bug](bugs/pipelined-write-passes-503.md) |
| Sending an event again is always safe | Broken after a loss, and listed. A fix merged strangers and was undone |
| A restored cluster only reads the archive | Not kept. Two restores need a mark there to avoid each other's positions. The manual now says that it saves no backups there |
| No archive undoes an erasure or deletion | Kept for archived ones. The last 15 seconds can still be lost with every node |
| The archive's purge follows within its retention | Broken by up to 27 hours, and listed. A tenant that is set aside no longer holds back others |
| No block takes a node past its memory | Kept. Automatic blocks are weighed too |
| Repair comes within 10 seconds | Broken from about 200,000 held pairs, and listed |
| A node stops within 28 seconds | The number was wrong. Its steps add up to over 30, and all files now allow 35 |
| Point liveness probes at `/healthz` | They may, and none is needed |
| Only two replicas that are down make data unavailable | Broken by a power loss beside a dead node, and listed. The README now says so |
| `subject` shows all that is kept | Not kept past its limits, which the manual now states. Pages would be a feature |
| Data moves off a node at 60% | Kept, where another node has room and no zone is given up. The alert's 75% is of the graph's limit, which is 80% of `--memory`, so it is the same level. A large tenant is refused before that limit |
| Every Segment `identify` is confirmed | Not kept on purpose: one with two different emails would merge strangers |
| `ts` may be 24 hours ahead | Kept. Some events may be 30 days ahead, which the manual now states |
| A refused event is not applied | Kept. A refused erasure is logged, so that its redelivery is refused too |
