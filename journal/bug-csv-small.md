# Four smaller misreads of CSV

- **Found by** a model testing the ways in.
- **How it showed.** A row of totals with counts was imported. A shifted first row let later ones pass. Rows after a header in another order merged strangers. `202603021030` was a time in 1976.
- **Cause.** Each check knew only the plainest form of its damage.
- **Fix.** Totals may have counts. A delimiter at the end of rows is allowed only if the file's first rows all have it. Another header stops the import. Twelve digits that begin as a year does are refused.
- **Test.** `CsvRowsTest`: `takesNoRowOfTotalsForAPerson`, `aShiftedFirstRowDoesNotExcuseLaterOnes`, `stopsWithTheCauseWhenItCannotGoOn` and `refusesTimesThatWouldBeMisread`.
