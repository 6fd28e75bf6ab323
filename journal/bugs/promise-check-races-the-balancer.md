# The promise check raced the balancer

- **Found by** CI, and by repeating `absences`.
- **It showed** as waits for a stall or a move that never came. The first two steps of `absences` failed 12 of 16 runs.
- **Cause:** the check chose its victims, and the balancer then moved their shard. The shard rightly served.
- **Fix:** the fault starts over if the voters have changed. The demands on a shard that stayed are the same. It then passed 19 of 21 runs.
- **The other two runs** had no home beyond the control group, or both faults came after the founding. The check now adds a tenant, or a third fault.
- **`rebalancing`** once waited in vain for a third move, with `no_room` listed for two of five nodes. For a while it added a node after any 45 seconds without a move, which hid [a bug of the planner](long-identifiers-not-spread.md).
- **Then** it added that node only if the ballast had been spread. That still passed a planner which stops after the spreading.
- **Now** each of the three moves must begin unaided within 90 seconds, as at first. Five nodes have room for only a few moves, and in one run the ballast was spread during a fault, when no step was waiting. So until the third,
  the ballast grows at a tenth of its pace while no step waits for a move. Starting with more nodes was not tried: by the planner's thresholds, more room gives it less reason for a third move.
- **A second model read** the changes to `absences`, and found them as strict. Its attempts are bounded, a shard that stayed meets the same demands, and a shard must still have been given up.
- **Not done:** neither check was repeated 20 times since. `absences` passed two runs of two. `rebalancing` passed every step in three, one of which was made to add its node. In one of them five lookups with short timeouts took 1.2 to 2.2 seconds and failed `timing`, at a load of up to 200 on 32 cores.
