# A node that rejoins a busy cluster warms up first

## Problem

A restarted node should serve at full speed without an option. There were three warm-ups: the AOT cache, the traffic that
`train` records for it, and `--warm-up`, which ran a scratch cluster with other traffic before the node joined. That was
off by default, since a shard has only two replicas meanwhile, which is wrong after a crash.

## The design

The node joins at once, and votes and stores. `WarmUpGate` keeps it `recovering`, which already withholds leaderships and
routes, for as long as all of these hold:

- Its replicas apply over 4 MiB a second, which is about 35,000 events. Tests, demos and calm clusters start as before.
- It leads nothing, and every node that shares a shard with it is up. So a second failure, or a start of all nodes, opens the gate.
- Its tables leave 1 GiB, and it has been held for under two minutes.

Once the load has outlasted its catching up by two seconds, it runs the scratch cluster beside itself, with that cluster's log muted.
`Practice` is the one definition of the traffic, for this and for `train`. No message or format changes.
