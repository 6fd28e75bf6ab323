# The upgrade test judged the fifth edition by the sixth

- **Found by** CI at 6b5f4f4d. `RollingUpgradeTest` had passed once before.
- **It showed** as 2 of 54,932 events that were held as `profile_size` where the model said `blocked`, in a tenant that lives through the upgrade from 0.5.1.
- **Cause:** the test was wrong. The model has only the newest rules, and the test assumed that both editions agree under a policy with nothing but a cap. They do not. The fifth confirms a pair that comes again on a
  later day, so an older link with `confirmed` is no news to it. The sixth tries the pair again, and the reason for its hold can change.
- **How that was checked:** the fifth edition's rules ran against the model in one thread, on 12 seeds of 30,000 such events. With the test's times, which span weeks, 4 seeds differed in just this way. With all
  times inside one day, none did.
- **Fix:** those tenants' events now lie within one day. Their ops, order, policies and checks are the same. Links across days are still checked on each side of the upgrade, by that release's own checker.
- A second reader found the checks unchanged, and one gap: no link that crosses a day now spans the upgrade.
