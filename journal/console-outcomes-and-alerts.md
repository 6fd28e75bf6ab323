# What the console and the alerts may claim

## An action's outcome is read, not inferred

The console sends each action under one event ID, so that pressing again after a lost answer is safe. The second answer is
only `duplicate`, which the console showed in green, even when the release had been held or the retraction had left the
profile whole.

| Option | Verdict |
|---|---|
| Keep each event's first result and repeat it | Changes the stored format for one page, and is stale if somebody acted in between |
| A new ID for each attempt | A late retraction could undo a newer link |
| Read the graph after every action | Chosen. Two to four reads, and a first answer gains the resulting profiles too |

A held pair's stored reason is that of its last try, so it says `blocked` after an unblock. The console compares it with the
list of blocks. It reads one page of those, so past 1,000 blocks it keeps the stored reason. *Rejoin all* repeats the command
line's steps in JavaScript, since the server has no such call; one would remove the copy.

## Unknown is not zero

Sizes and leaders reach a node through the control group's leader. Without one the API gives 0 bytes and no leaders. The first
fix hid only the sizes. A screenshot then showed "Not up: 3 of 3 nodes", served by a node that was up, so states and leaders
are now unknown too.

## A lost node in the metrics

Every gauge described its own node, so with one node dead the other two looked normal. `Group.isSettled` looked like the
signal, but it stays true while a voter is merely silent. The gauges use the roster that already comes with each heartbeat's
reply, so they cost no message. They freeze when the control group has no leader; `NoLeader` and `Stuck` cover that.

The busiest tenants have no metric, because no label names a tenant.

## Which alerts have met a real fault

Prometheus 2.42 ran the shipped rules once, with their own delays, over four local clusters of three 1 GiB nodes.

| Fault | Fired, and nothing else did |
|---|---|
| One node killed | `Unreachable`, `NodeDown`, `ReplicasMissing` |
| Two killed, with a lookup each second | `NoLeader`, `NotReady`, `Stuck` (`stalled_shard`), `Problem` (`cut_off`), `RequestsFailing` |
| Graphs filled to 92% of the limit | `MemoryNearlyFull` |
| A file system of 1 GiB filled to its last 30 MB | `DiskNearlyFull`, `DiskUnwritable` |

`AlertsTest` now does this for all 13 in about 40 seconds, with the delays removed. Two faults took some finding. A disk that takes
no writes is a file-size limit of 0, set on the running process, which needs no privilege and also makes that node's replicas lag. An
internal error is a restored backup whose one profile is nonsense under a sound checksum, which also sets the tenant aside. The disk's
threshold is moved to 2 GiB under the free space, since a small file system needs root.

The systemd unit passes `systemd-analyze verify` in CI, and has not been run.
