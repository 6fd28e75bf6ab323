# A whole tenant's first range was copied from a follower

It was never released. It lasted from `e966e816` to `29a0a056`.

## What happened

[Drafts had begun to ask any replica](../epoch-cost.md#a-slow-machine), since each waits until it has the epoch that the question names. All planners shared that code, also the one that
copies a range. But a whole tenant's slice changes without epochs. When such a tenant was first spread, a follower that lagged had "epoch 0" like its leader, and answered with old
records. The move then dropped the range at the home, and the newer records were lost for good.

The leader answers a small question itself unless the tenant has work queued, so the loss needed a busy leader.

## How we knew

`OldSplitsRecoveryTest` failed, and we found it by reading at the same time. 24 seeds of the simulator had passed, since its moves were nearly all answered in place.

## The fix

A planner asks its own loop about a slice whose home is here and whole. That replica gave the view, so it cannot be behind it.

The first fix asked the shard's leader, as 0.5.1 does. But a replica answers a planner without checking that it leads. A leader that was deposed, guessed a follower, and was elected
again before it proposed the move would have lost records in the same way. That was reasoned, and never seen.

We looked for other ways in which a slice changes without an epoch. Only a whole tenant's events do that. A home that moves away ends with an empty epoch on its slice, and a tenant that
stops being whole does so by a move that writes to it.

## Checks

`EpochMessagesTest` spreads a tenant beside a starved follower, and lost records without the fix. The simulator catches `whole-tenant-is-copied-from-follower`, which also leaves out the answer in
place, at seed 23. It catches a replica that answers before it has the epoch at seed 2.
