# A tenant that was set aside stopped the pruning of all logs

- **Found by** a review of purges.
- **It showed** as other tenants' `archive_purged_to` standing still.
- **Cause:** log objects hold many tenants, and all stayed from the oldest snapshot on.
- **Fix:** for a tenant that has missed its snapshots, expired objects are replaced by ones with only its records (`Thinning`). They keep their dates and numbers, so no format changes.
- **Rejected:** the first test set its tenant aside by a cold restore, after which nothing is pruned at all. It failed with any pruner, and now loses one shard instead.
- **Cost:** meanwhile the control leader reads each expired object once.
- **Test:** `PurgedToTest.aTenantThatIsSetAsideHoldsBackNoOther`.
