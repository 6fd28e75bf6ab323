# `DirectoryTest`'s revocation failed once

**Found by** a developer, who could not repeat it.

**Cause.** The test loses 2% of messages. A request to the control leader was sent once, and if it or its answer was lost, the
call waited out its deadline. Any change that shifted the random sequence could bring that on: it took 10 of 300 seeds. The guess
that three lost notices to one node had done it was wrong.

**Fix.** A revocation is sent again each second, and its notices every 150 ms. All 300 seeds pass.

**Test.** `RevocationTest.aRevocationOutlastsALostMessage`.
