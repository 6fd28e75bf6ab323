# Stray quotes in the first or last column still swallowed a row

- **Found by** a model testing the clients. Release 0.3.0 has it too.
- **How it showed.** With ditto marks on two neighbouring rows, one row vanished, with exit code 0.
- **Cause.** The line break is then at the cell's edge, and was trimmed before [the check](stray-quotes.md) looked for it.
- **Fix.** The check sees the cell as it was read.
- **Test.** `CsvRowsTest.strayQuotesAreFoundInTheFirstAndLastColumn`.
