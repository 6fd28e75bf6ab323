# `import` missed the second header of two joined files

- **Found by** a model testing the ways in.
- **How it showed.** Order 17's buyer was merged into user 17, if the first file had no last line break, or the second header had a name such as `b2b_id`.
- **Cause.** Any digit or @ in a cell that is read made the row data.
- **Fix.** A row that is too wide and ends in column names stops the import, and words with one digit inside the first may be a name. A second header without a well-known name still passes for data.
- **Test.** `CsvRowsTest.stopsAtTheHeaderOfAFileThatWasJoinedOn` and `goesOnAfterARowThatIsOnlyTooWide`.
