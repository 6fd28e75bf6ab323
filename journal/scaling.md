# What limits a larger cluster

## Problem

We meant to climb from 10 machines to 100, to full size and to 1,000. No machines could be had when the time came, so
the climb was made with processes on one busy 32-core machine, and ended at 100 nodes. `docs/scaling.md` has the figures.
Whatever only a real network or 1,000 real nodes would show is still unknown.

## Bottlenecks

### Clients sent a spread tenant's requests to its busiest node

The Java client and the load driver went to the home's leader, which saves a hop for a whole tenant. For a spread one it
adds JSON parsing and two rounds of questions for each lookup to the one node that limits the tenant. Both now seek the
leader only for whole tenants. We found this by reading, and did not time the old way.

### One epoch at a time

This is the limit of one tenant, and it stands. Timers around each stage, with 9 nodes, 12 slices and live traffic, gave
these means over 150 epochs of 25,700 events:

| Stage | ms | Who works |
|---|---|---|
| Hash identifiers, build the probes | 4.1 | Home's leader |
| Wait for the probes, behind the delivery of the epoch before | 11.7 | Slices |
| Build the fetches | 5.6 | Home's leader |
| Wait for the fetches | 9.6 | Slices |
| Join the read set | 1.4 | Home's leader |
| Commit, and run the rules | 31.1 | Home's replicas |

The sum is 2,500 ns an event. The arithmetic in `epoch-rounds.md` allowed 2,200 ns of the leader's CPU, and so assumed
that the leader never waits. In a separate profile its thread was busy for about 70% of the time, with no peak: file
writes were 16% of its work, socket writes 8%, planning 15% and running the epoch 18%.

| Tried | Events/s | |
|---|---|---|
| As it was | 395,000 | |
| Reading a plan charged as a copy | 357,000 | Kept; see below |
| That, and a young generation of 256 MiB in place of 64 | 440,000 | Not kept: every node would pay 200 MiB |

These are single runs, and the same build gave 479,000 for 30 seconds and 393,000 for the next 60 as the machine's other
load changed. So none of the differences is established.

The scheduler rests a tenant whose turns overrun, and reading a plan was charged one unit for 16 bytes. A full epoch thus
counted as 29 ms of overrun, which by arithmetic holds a tenant near 440,000 events a second. We took that for the cause
of the 31 ms and were wrong: the stage was no shorter without it. The lower charge stays, since the cap would be next.

Not built: hashing the next epoch while this one commits would save at most 6%. Sending batches to the home's followers
as they arrive would take most of the entry's bytes out of the longest stage, and looks the better next step.

### Widening takes turns with writes

A tenant that was offered 450,000 events a second took only 222,000, after 393,000 in the run before. By the end it had
grown past 70% of its 16 shards and was on 23. Each megabyte of a move is an epoch of its own, alternating with the
writes, which would explain it; we did not time the move itself. Raising `partitions` before a tenant grows avoids this.

### The cost of an event hardly grows with the cluster

We looked for a cost that rises with the number of nodes. There was none from 10 to 30, and 12% at 100. That run also
had 100 JVMs on 32 cores, so we cannot say whether the cluster or the machine is the cause.
