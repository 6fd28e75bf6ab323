# A new tenant's `PUT` was answered after its time limit

**Found by** the simulator, in 3 of 300 seeds, once a starting node had begun to wait for its seeds.

**Cause.** Creations go to the control leader one batch at a time, and a waiting batch had no timer. That was harmless while
calls joined in the order of their deadlines. The new wait released them newest first.

**Fix.** Each caller of a shared wait has a timer of its own, and a name whose callers have given up is not sent.

**Test.** `DirectoryTest.eachCallEndsByItsOwnDeadlineWhateverItWaitsBehind`.
