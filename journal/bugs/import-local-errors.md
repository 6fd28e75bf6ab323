# `import` took a translated `#N/A` for a login

- **Found by** a model testing the clients and connectors.
- **How it showed.** Strangers whose `Customer ID` was `#Н/Д`, `#YOK` or the like were merged, with exit code 0.
- **Cause.** Other formula errors are known by a final `!` or `?`, which `#N/A` lacks in most languages.
- **Fix.** In CSV, two capitals around a slash and four more spellings are empty cells. The spellings are from a model's memory, not from Excel. Events that are not read from CSV are not covered.
- **Test.** `CsvRowsTest.readsFilesAsSpreadsheetsSaveThem`.
