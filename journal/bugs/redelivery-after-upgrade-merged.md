# Importing a file again after an upgrade merged profiles

**Found** by a model testing upgrades. A file was imported into 0.4.0. After the upgrade a block cut one of its pairs, which
stayed held. The same file then merged two logins.

**Cause.** Earlier editions kept no confirmation on a linked pair. The redelivered link seemed to bring one, which counted
as news, and the pair was tried again.

**Fix.** In the fifth edition, a confirmation that is not above the mark, and whose time may be from before the tenant left
the third edition, is only recorded. It causes no try and no repair, unless the pair is held for lack of it. Marking the
old pairs themselves would be exact, but a packed link has no spare bit.

**Cost.** On such a tenant, a confirmed row without a time does not retry a pair that is held for another reason. A `retry`
does. The fix begins with `upgrade finalize`, since replicas of 0.5.0 must reach the same result until then.

**Test.** `UnknownHistoryTest.aRedeliveryChangesNothingWhateverUpgradesCameBetween` plays 300 seeds from each edition. Before the
fix it failed at seed 5 from each of the first three.
