# The fifth edition

Release 0.5.1 mends several rules, and is the first whose nodes run beside older ones. So two editions are live at once.

- `CurrentRules` runs both the fourth and the fifth, and asks for the edition in the few places where they differ. A frozen
  copy, as the first three have, would double the code that epochs are planned for.
- `ReplayTest` pins the fourth with checksums of random logs that have erasures, repairs, redeliveries and upgrades. The
  jars of 0.5.0 made them.
- Messages always name the fourth. The leader that creates a tenant chooses its edition by the shard's level. While its
  shard is behind the cluster it sends the caller away, so that a new cluster's tenants need no upgrade.
- When the level rises, each tenant's sequencer lets the writes under way end, and logs the upgrade. That keeps the
  effective log, so `revert` reaches across it.
- The policy now also stores when the tenant left the third edition. Otherwise the Segment parser would take the new upgrade
  for that one, and read fewer fields for 30 days.
- A cluster at level 1 refuses to restore a tenant of the fifth.

## Accuracy

`RightPeopleTest -Didgraph.firstSeed=1`, as the mean of ten seeds:

| Habits | Edition | Wrongly merged | Split | Wrong phone |
|---|---|---|---|---|
| Typical | Fourth | 0.012% | 6.780% | 0.016% |
| Typical | Fifth | 0.000% | 6.780% | 0.016% |
| Harsh | Fourth | 0.060% | 13.251% | 0.047% |
| Harsh | Fifth | 0.000% | 13.251% | 0.045% |

All of the difference is from [one rule](bugs/gift-took-a-stolen-emails-place.md). That shop seldom if ever sends what the
other changed rules judge, so it does not measure their cost in splits.
