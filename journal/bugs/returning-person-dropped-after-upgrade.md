# An erased person could not return on the day after an upgrade

**Found** by a model testing upgrades from 0.2.0. Her link of two seconds after the erasure got `erased`.

**Cause.** The first edition kept no seen times, so its members count as seen 24 hours after the upgrade. `Eraser` made that
assumption her floor.

**Fix.** In the fifth edition such a member's floor is the highest of the erasure's time, the upgrade's time, and the marks
of her linked and held pairs. The fix begins with `upgrade finalize`.

**Cost.** A link of the first edition that is dated after both the upgrade and the erasure, and left her no standing pair,
is no longer below the floor.

**Test.** `UnknownHistoryTest.somebodyOfTheFirstEditionMayReturnJustAfterHerErasure`.
