# A CSV row with too few cells joined strangers

- **Found by** a model testing the ways in.
- **How it showed.** A file that ended in mid-row turned login 1207 into 12, and an address with an unquoted line break made `Flat 2` a login. The exit code was 0.
- **Cause.** Only rows with too many cells, or one, were refused.
- **Fix.** `RowShape` refuses them. A file whose program leaves out the delimiters of empty last cells is refused too, with a message that says so. A file that is cut inside its last column still cannot be told from a whole one.
- **Test.** `CsvRowsTest.refusesRowsThatAreCutShortOrBrokenInTwo`. One sample of `readsFilesAsSpreadsheetsSaveThem` had a short row, and gained its last cell.
