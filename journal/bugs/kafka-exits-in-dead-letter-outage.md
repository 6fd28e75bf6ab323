# The Kafka source stopped, and then exited, while its dead letters' broker was down

- **Found by** a model testing the connectors on three brokers.
- **How it showed.** The dead-letter topic's only copy was down. One bad record stopped every tenant, and after 120 s the source exited with 1. Nothing was lost.
- **Cause.** The polling thread flushed the letters, and took a timeout for final.
- **Fix.** Letters go from a thread of their own, and are sent again without limit. A refused record counts as unfinished, and against its tenant's share of memory, until its letter is acknowledged. A topic that is missing or denied still ends the source.
- **Cost.** After an outage letters may be out of order, or there twice.
- **Test.** `DeadLettersTest`.
