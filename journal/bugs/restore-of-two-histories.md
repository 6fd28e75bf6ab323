# Chance decides which of two histories a restore takes

Fixed.

Three founders go back to unmarked snapshots, and meet a fourth node whose directory has a later tenant. The fork is listed. Its remedy
is to empty the nodes of one history, and to mark the others. If all four are marked instead, the restore took the directory with
the highest version. About half the time the founders have fetched the newer directory before their control group leaps past it, and all is well. Otherwise theirs is
higher, and lacks the tenant.

A test asserted that the tenant is kept, on seed 1 only. It failed when planning left the loop, which changed the random draws. On
ccf5bff4, before that change, the same test fails on 10 of the seeds 1 to 20. So it had passed by luck.

No rule can tell which history the operator wants. So a restore in which one node's directory has skipped another's version now waits, and
names the two sides, until `accept-loss --gone` gives one up. The test now runs those 20 seeds, and keeps each side in turn. Its first
form wrongly expected a wait also where all four copies agree. A node that has
never reported cannot be seen, so a fork is missed if the chosen directory does not list that node and it starts over 5 seconds late. It is then refused, and keeps its data.
