# The baseline

The tag `baseline` is commit `e6c309b032707dbe9ceb76963280af4fe12ebd66`. It is the first on which a real cluster, the
checker and the benchmark all ran, before any tuning of the whole node.

Its first figures came from `./idgraph bench` on a 32-core AMD EPYC virtual machine at a load of 28, with the answers
checked and correct:

| | |
|---|---|
| Steady, events a second | 355,000 |
| Steady, events per server CPU-second | 82,000 |
| Backfill, events per server CPU-second, with the JIT compiler still at work | 34,000 |
| Resident bytes per copy of an identifier | 74 |

The manual of that time has it beside the tuned code on a quiet machine, and [speed](speed.md) says what changed.
