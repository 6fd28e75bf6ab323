# A control group with no copy left was not listed, and never came back

- **Found by** a model testing the [same fix for shards](shard-without-copy-is-silent.md) on six real nodes.
- **It showed** as 503 for every new tenant or key, with no problem listed and `accept-loss` saying that nothing waits.
- **Cause:** the survey of lacking copies went over the open shards, which leave out the control group.
- **Fix:** it is surveyed too. Starting it empty would have wiped out every tenant, so it reopens from its node's copy of the directory, which the survey has brought up to date. From there on it is a restore like any other.
- **Cost:** none.
- **Test:** `ControlWithoutCopyTest`.
