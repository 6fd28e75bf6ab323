# National phone numbers cost more than the rest of an event

**Problem.** In the varied mix, 7.5% of events name a British number without its country code. A profile gave libphonenumber's parser 1.0 µs an event, so 13 to 14 µs a number.
Two thirds of that went to its patterns for extensions and for viable text, which cannot matter once a spelling is only digits and punctuation. North America had a shortcut of its own.

**Choice.** `DiallingPlan` reads any region's exit code, national prefix and lengths from the library's data, and converts the numbers for which those settle the result. The rest go to the parser.
It replaces the North American shortcut. Spellings are part of the stored format, so a test compares it with the parser in every region. One run of 15 million spellings found one difference:
the parser shortens a long run of leading zeros. Such numbers now go to it.

The same profile showed that each hashed login missed the cache in the set of fillers' digests. A filter of 64 KiB now comes first.

| µs an event, by async-profiler, three nodes at 70,000 events a second | Before, two runs | After, one run |
|---|---|---|
| Converting phone numbers | 1.08, 0.98 | 0.05 |
| Fillers' digests | 0.21, 0.17 | 0.07 |
| All normalising | 1.63, 1.47 | 0.45 |

| Not built | Why |
|---|---|
| A cache of spellings | It does nothing for a backfill, and would keep erased numbers in memory |
| A shortcut for each large country | It would repeat the library's data by hand |
