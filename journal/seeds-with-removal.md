# Five of 5,000 seeds fail since seeds erase and expire

`./idgraph simulate seeds 5000 --from 2300000` at `cd04e259` passed 4,995.

| Seed | Failure | What is known |
|---|---|---|
| 2300209, 2304636 | A retry that was not due | They look like [a removal that passes on a retry](bugs/removal-passes-on-retry.md), but were not traced. The first is in a restored copy |
| 2303397 | `backup status` never reaches the log's end | The home moved away and back with no write between. `LogSurvey.join` then waits for the other shard to have archived up to the arrival, though that shard had no records. Fixed: only homes that ordered records count, as they did already for the upload |
| 2302803 | The same message | The same cause |
| 2303414 | An `expire` entry counts as a redelivery that changed a profile | Settled: [the check was wrong](expiry.md#held-pairs). A second engineer read its replacement, and found it as strict otherwise (model-labelled) |

Seeds 2300209 and 2304636 have since been [traced and fixed](bugs/removal-passes-on-retry.md).
