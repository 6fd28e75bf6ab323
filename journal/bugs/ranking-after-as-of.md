# A `limit` ranked by sightings from after `as_of`

- **Found by** models checking the promises.
- **It showed** in 72% of the rankings of a spread tenant under one steady sender, and in 3% of those of a whole one beside batches of repeats. The manual had been narrowed for the first.
- **Cause:** a repeated link raises seen times in place. It changes no version, from which a spread read takes its `as_of`. Nor did it void the stamp under which other threads read a whole tenant's tables.
- **Fix:** a ranked profile counts as true only at the position of the slice that it was read from. Half of the sequence lock's stamp now covers the marks, and only rankings check it. That replaces their second copy of the record.
- **Cost:** a batch of rankings needs its slices at one position, so on a busy spread tenant it may start again, and at the fifth try pauses the writes. In a whole tenant, a ranking that meets a batch of repeats goes to the loop. Neither was timed.
- **Tests:** `SeenTimesTest.aRankingIsThatOfItsPosition`, `LookupBatchTest`. The promise check's judge of rankings no longer allows later sightings.
