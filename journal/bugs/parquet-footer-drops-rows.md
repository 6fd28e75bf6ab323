# Rows that a Parquet footer did not count, and IDs in an index, were dropped

**Found by** a model that tested `import` with real writers' files.

**How it showed.** A file of 30 rows gave "0 events" and exit code 0. A frame of pandas whose index was its consecutive customer
IDs gave only the emails.

**Cause.** `ParquetRows` ended at the footer's total, which some writers leave 0. pandas stores an evenly spaced index only as a
range in the metadata.

**Fix.** Each row group is read to its end, and a column must have as many values as its group has rows. A named range counts as
a column, and stops the import if it would be read. Computing its values was rejected: Arrow keeps the metadata when a table is
sorted or split, so the numbers could go to the wrong people. There is no cost. A model that tested the fix found that it refused
metadata with Python's `NaN`, which is now read (`pandas-attrs`).

**Tests.** `ParquetRowsTest`, with `arrow-no-total`, and `stopsAtIdsThatPandasLeftOutOfTheRows`.
