# `import` took more programs' error cells for logins

- **Found by** a model testing the fixes of `import`.
- **How it showed.** Rows with `#N/DISP`, `#Num!`, `#Error`, `#Deleted` or `Fehler:502` for a login were merged.
- **Cause.** The patterns knew capitals only, one letter after the slash, and the English `Err:`.
- **Fix.** They take those shapes, and the words of several languages. The spellings are from memory, not from the programs, so others may remain.
- **Rejected.** Any word after `#`: it would drop real IDs such as `#QXKTRW` in silence.
- **Test.** `CsvRowsTest.readsFilesAsSpreadsheetsSaveThem` and `anIdThatOnlyResemblesAFormulasErrorIsRead`.
