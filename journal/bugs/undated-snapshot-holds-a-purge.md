# A snapshot without a date held a purge for a day

- **Found by** simulator seed 63001039, on the day that unsure clocks stopped dating snapshots. No release had it.
- **It showed** as an `archive_purged_to` that stayed at 0.
- **Cause:** a snapshot that is taken while the clocks disagree repeats the date of the one before, and so lets no earlier one expire. If the tenant then stayed idle, nothing asked for another until that date was a day old.
- **Fix:** such a snapshot is replaced as soon as the clocks agree on a later time. With an earlier one the replacement would sort before it, and be taken again and again.
- **Test:** `RetentionTest.soAnIdleTenantGetsADatedOneOnceTheTimeIsKnown`.

Seeds 63000341 and 63000413 of the same run found an internal error in the [fence of uploads](../fenced-uploads.md): a replica that left its node while a draft was opening still asked its Raft group whether it led.
Nothing was lost. `UploadOutlivesReplicaTest` has that case.
