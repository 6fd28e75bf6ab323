# One split makes repair read all of a tenant's held pairs

- **Found by** the developers, who listed it among the limits.
- **It showed** as 12 steps of repair among 20,000 unrelated held pairs, against 2 without them. Among five million a sweep takes 5 to 15 seconds.
- **Cause:** a member lists only about 450 held partners, and the pair table cannot be searched by one end.
- **Open, with no fix tried:** it takes an index of held pairs by end, which is a new stored table.
- **Test:** `SweepCostTest`, which counts steps, expected to fail.
