# A leader whose probes pass while its work does not

**Problem.** The path to a leader began to drop large packets, as after a wrong MTU. One batch of 200 links stalled its
ordinary connections, and its shard took no write for as long as it was watched, 280 s. With the cable pulled, writes
went on in 1 s. Raft's probes travel on a second, express connection so that they never queue behind appends. They are
small, so they kept the leader in office. It steps down for proposals that do not commit, but none reached it.

| Option | Verdict |
|---|---|
| Probes on the ordinary connection | They would queue behind up to 32 MB under load, and cause elections. That is why the express one exists |
| Close the express connection when the ordinary one dies | A new ordinary connection works until its first large message, and only the caller's link would notice |
| The control leader moves leadership off a node that it cannot hear | Its orders travel on the broken link, and tenants must serve without it |
| **Probes may use the express connection only while the ordinary one echoes a full-size ping** | Chosen |

A connection whose peer is being probed sends a ping of 10 KiB every 2 s, and at once when it opens. On a narrow path that
stalls it for good, and after 2 s without an echo the probes join the stalled queue. The half-broken link has become
a dead one, which Raft, the simulator and readiness already handle. Nodes of 0.5.1 echo any ping whole, so it needs no level.
It costs 5 KB/s each way for each pair of loops that share a group, for each end that pings.

On three real nodes with jumbo frames and the leader's port set back to 1,500 bytes, writes went on after 5 s (one run).

## The name server

With DNS silent, 61 to 65 of 216 calls failed after two quiet minutes: idle streams had closed, and a dial needed a fresh
answer. A node now keeps each peer's last address, also of peers that only called it. A dial waits 200 ms for a fresh
answer, since the peer may have moved, and then uses the old one. The handshake refuses a stranger at a stale address.
The same trial then had no failure, and `status` lists `name_lookup`. A node that starts without DNS still finds nobody.
