# A release brought an erased email back, in a stranger's profile

**Found** by a model testing the console. It opened a path, erased one end by the API, and pressed Release.

**Cause.** A release without a time takes that of its receipt, which is above the floor. It then counted as her return.

**Fix.** In the fifth edition a release that names an erased identifier gets `erased`, whatever its time.

**Cost.** Somebody who returns must come in a link before she can be released.

**Test.** `erasure.txt`, "A release brings nobody back".
