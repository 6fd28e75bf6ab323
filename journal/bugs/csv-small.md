# Four smaller misreads of CSV

- **Found by** a model testing the ways in.
- **How it showed.** A row of totals with counts was imported. A shifted first row let later ones pass. Rows after a header in another order merged strangers. `202603021030` was a time in 1976.
- **Cause.** Each check knew only the plainest form of its damage.
- **Fix.** Totals may have counts. A delimiter at the end of rows is allowed only if the file's first rows all have it. Another header stops the import. Twelve digits that begin as a year does are refused.
- **Failed attempt.** At first a row was another header if two of its read cells, or most of its cells, were names. A model testing the fixes of the clients stopped an import with a customer whose email was `Email`, and got `order_id,email,total` past it. A row with a number or an address is therefore data, and one name in place of an email, phone or time is enough. The next tester broke that both ways, with an ID like `cus_N10` and a column named `2026 spend`, so only the cells that are read count, by any digit.
- **Test.** `CsvRowsTest`: `takesNoRowOfTotalsForAPerson`, `aShiftedFirstRowDoesNotExcuseLaterOnes`, `stopsWithTheCauseWhenItCannotGoOn` and `refusesTimesThatWouldBeMisread`.
