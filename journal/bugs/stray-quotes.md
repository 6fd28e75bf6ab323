# Two stray quotes in a skipped column swallowed the rows between

- **Found by** a model testing the ways in.
- **How it showed.** 41 of 50 rows vanished, and the first one's login got the last one's email, with exit code 0.
- **Cause.** Such a cell is valid CSV, and skipped columns were not looked at.
- **Fix.** A cell is refused if one of its inner lines has a row's delimiters, or its first and last lines have those of a row's end and start. A comma with a space after it counts as prose, so that addresses pass, unless the header has such commas: a model testing the fixes of the clients got a file of that kind past the first version.
- **Test.** `CsvRowsTest.refusesASkippedCellThatStrayQuotesMadeOfRows`.
