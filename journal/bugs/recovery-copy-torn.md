# A recovery that a corrected release finished gave a torn graph

**Found by** a model testing the latest fixes on real processes, with a build in which one entry throws. No release had it: it came with
[recovery by copying](old-tenant-cannot-be-recovered.md).

**How it showed.** `tenant recover` was interrupted at 40%, and run again under a release that could run the failing entry. Of that entry's
500 devices 171 resolved, and for 121 the login's profile and the device's own lookup disagreed. `status` showed no problem.

**Cause.** The failing entry stays queued, so the corrected release ran it. The copy went on where it had stopped, with records of a later position.

**Fix.** The stand-in reports the position that its records show, and the copy starts afresh if the old tenant is at another. Each request
for a range names the position too, so a change of leader within one call cannot mix two. Refusing such a request with an error was tried first,
and failed: a leader that has yet to reload after the exception reports a position inside the entry, so a mismatch is ordinary. The call now
returns its progress, and the next one asks again. The same run then gave all 500 devices, and none disagreed: the recovered tenant has the
whole entry, which had been answered with 503.

**Cost.** The part already copied is copied again. Two messages between nodes gained a field.

**Test.** `FailingEntryTest.aCopyThatACorrectedReleaseFinishesShowsOnePosition`.
