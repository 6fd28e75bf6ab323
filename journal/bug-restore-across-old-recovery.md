# A partial restore loses a tenant that 0.3.0 recovered (open)

- **Found by** a model testing [the fix for restores around a recovery](bug-restore-drops-recovered-tenant.md) on real nodes.
- **It shows** when only a home's nodes are restored from a backup that 0.3.0 took before or during a `tenant recover`, and the control group is not. From before: 6 of 6 such tenants got 404, and a `PUT` made them empty. From the middle: one served half its replay, without its 50 retractions.
- **Cause:** 0.3.0 recorded neither which tenant a recovered one replaced, nor that a replay was under way. The fix rests on both.
- **No fix was tried.** For the first story, an unlisted tenant with a listed one's seed could count as its predecessor. Restoring the other nodes too brings that one back.
- **No test shows it,** since it takes a backup that 0.3.0 wrote.
