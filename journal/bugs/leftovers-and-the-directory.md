# A leftover or restored replica reopened a shard beside the live one: the directory's part

**Found by** models testing disks and the operator's tools (restore-after-growth-splits-shard, returning-node-reopens-live-shard,
leftover-replica-reopens, snapshot-revives-old-group, leftover-replica-fills-disk). Both groups acknowledged writes, and `status`
advised the `accept-loss` that split them.

**Cause.** A group was judged by its own old member list. A restore reopened at the first heartbeat, `accept-loss` took every
group that any node called stalled, and the control leader recorded whichever leader had reported last.

**Fix.** Each node gives its replicas the directory's whereabouts as hints, after asking its seeds and closest peers at a start. A
restored control group waits 5 seconds for news, and shards wait until its leader has heard, or given up on, every node.
`accept-loss` first surveys the nodes, and names only groups that none leads. The directory records each group's generation, and
ignores a leader of a lower one. Copies spread with the clock readings, so two control groups meet.

Obeying the directory would have been wrong, since a restored one names the leftovers. So a copy that it replaces hands back the
later whereabouts.

**Cost.** A restore takes about 6 seconds more, and its shards wait for the control group. A starting node serves no tenant for up
to 3 seconds if peers are silent.

**Test.** `LeftoversTest`.
