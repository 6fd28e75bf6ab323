# A forked recovery expired identifiers by the other history's policy

- **Found by** a model testing the steps of recovery.
- **It showed** when copies from before the archive were restored, and swept by their 30 days. The archive had a change to 400. After `backup set` and `tenant recover --yes`, none of 50 archived cookies was left.
- **Cause:** the forked home's horizon was higher than any in the log, and so passed for that of a later policy.
- **Fix:** another history gives only its floors. The recovered tenant sweeps by its own policy.
- **Cost:** what only the other history had expired is served until that sweep, or stays if the policy keeps it.
- **Test:** `ForkedExpiryTest`.
