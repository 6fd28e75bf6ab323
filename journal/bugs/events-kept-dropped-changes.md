# `--events-kept` turned off the 24 hours of changes

- **Found by** a model testing the feeds.
- **It showed** as 410 for a cursor of a few seconds' age, with any value of the option.
- **Cause:** the option used a setting made for tests, which keeps no cold files.
- **Fix:** it sets only the log's length.
- **Cost:** such nodes now keep cold files, in up to a tenth of their disk.
- **Test:** the promise check's statement on history. It had demanded the 410, and now demands it only after a purge.
