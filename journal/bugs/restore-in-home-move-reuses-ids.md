# A home that was moving at the backup did not leap

- **Found by** a model testing the operator's tools.
- **It showed** as positions and IDs given to other people after a restore.
- **Cause:** only homes in office leapt.
- **Fix:** a shard owes its leap to the next home that arrives for each tenant. Leaping the leaving home would not do when only the successor goes back.
- **Cost:** a tenant leaps once when it moves to a shard that has ever leapt.
- **Test:** `HomeOwnershipTest.aHomeThatArrivesAfterALossLeaps`.
