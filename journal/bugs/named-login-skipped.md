# `import --accept customer_id` did not read that column

- **Found by** a model reading the import.
- **How it showed.** Beside `user_id`, a `customer_id` given to `--accept` or `--only` was skipped, with exit code 0.
- **Cause.** Only `--column` exempted a column from the choice of the best login.
- **Fix.** No column that the user names is skipped. Two that could each be the login stop the import, since reading both would mix two numberings.
- **Test.** `CsvRowsTest.aLoginColumnThatTheUserNamesIsNeverSkipped`.
