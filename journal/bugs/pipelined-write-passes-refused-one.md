# A pipelined write passed one that had to be sent again

- **Found by** a model recording requests under faults.
- **It showed** with a first request that got 410 for another tenant's deletion, or 413. The next was saved, so a gift's recipient became Ada's first email, and the two merged.
- **Cause:** only 429 and 503 stopped the writes behind them.
- **Fix:** every refusal of events stops them, except a 400, whose request cannot be sent again as it is.
- **Cost:** a new connection after each 408, 410 or 413, and after the other refusals for a client that pipelines or has an admin key.
- **Tests:** `WriteOrderTest.norWhatIsBehindOneThatWasRefusedWhole`.
