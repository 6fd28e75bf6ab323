# Without a control leader, `status` said that no shard had a leader

- **Found by** a model testing the operator's tools.
- **It showed** with two of the control group killed, while three shards took writes. An operator might have restored a cluster that served.
- **Cause:** only the control leader hears who leads, and the command printed "not known" as "none".
- **Fix:** it says that the leaders are unknown.
- **Tests:** `StatusCommandTest`.
