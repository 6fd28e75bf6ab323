# The sink exited if it started during an outage

- **Found by** a model; it was a known issue.
- **It showed** as an exit at the start while the control group had no quorum.
- **Cause:** its first call, which checks the key, was outside the loop that waits out failures.
- **Fix:** that call waits out the same failures as later ones. The source's client already retries for ever.
- **Cost:** with an address where nobody listens, the sink keeps saying so instead of exiting.
- **Test:** `SinkStartTest`.
