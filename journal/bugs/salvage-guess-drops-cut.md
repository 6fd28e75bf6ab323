# A salvage drops a block's cut, and a stranger then gets her phone (open)

- **Found by** a model testing [an attempt at another bug](salvage-keeps-older-mark.md) on real nodes. It is older than that attempt.
- **It shows** when the end of the log has an `unlink` of a login and a device, a later link of the two that also names a cookie retracted from both, and a block of the login. After a salvage the cut was not held, and a stranger's login joined the device and its phone in 132 to 135 of 150 cases.
- **Cause,** from reading the code: the salvage guesses the retraction's mark from its ends' last sighting, which is that link's time. The log says that the link met a retraction, but not in which pair, so the pair stays retracted.
- **No fix was tried.** It would take each pair's outcome in the log. It was found in the last hour, after four small changes to the salvage had each brought in a wrong merge.
- **Test,** expected to fail: `SalvagedMarksTest.aBlockStillHoldsALinkThatAlsoMetARetraction`.

**Settled in 0.5.0.** Salvage and its tests are gone: a tenant comes back as [an exact prefix of its log](../exact-prefix.md), or not at all.
