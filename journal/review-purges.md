# Review of purges and deletion (model-labelled)

**Under load.** Three real nodes of two cores took field traffic at 100,000 events a second for 260 seconds, on a shared machine, before the fixes below. A spread tenant with `purge_after_hours` at 0 erased one person after another.
Four purges took 31, 48, 57 and 76 seconds. Each time a search found the login in six files before, and in none after.

So load alone did not stop a purge. A node wrote checkpoints for 10 to 20 seconds, and rests for three times its last rewrite, which explains the later ones. The earlier purge that had not ended after 80 seconds was not reproduced.

**On simulated clusters** it found [purges that starved](bugs/purge-starves.md) and [deleted names that came back](bugs/deleted-name-comes-back.md), both fixed. [The archive's delay](bugs/archive-purge-outlasts-keep.md) is open.
The fixes have not been timed on real nodes.

No test was deleted. Tests of the directory now create a tenant and widen it in two calls, with the same assertions.
