# Chance decides which of two histories a restore takes

Open. `ForkTest.aRestoreOfBothHistoriesKeepsTheOneWithMoreTenants` is expected to fail.

Three founders go back to unmarked snapshots, and meet a fourth node whose directory has a later tenant. The fork is listed. Its remedy
is to empty the nodes of one history, and to mark the others. If all four are marked instead, the restore takes the directory with
the highest version. Versions leap by random steps, so that is the founders' directory about half the time, and it lacks the tenant.

A test asserted that the tenant is kept, on seed 1 only. It failed when planning left the loop, which changed the random draws. On
ccf5bff4, before that change, the same test fails on 10 of the seeds 1 to 20. So it had passed by luck.

It is now two tests, each on those 20 seeds. One checks what `docs/storage.md` promises: the fork is listed, and every node ends with the
tenants of the highest version. The other keeps the old assertion.

A fix would refuse a restore in which one node's directory has skipped another's version, and name the two sides. No rule can tell which
history the operator wants.
