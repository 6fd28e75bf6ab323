# Two login columns of one name were both read

- **Found by** a model testing the ways in.
- **How it showed.** After a join with the referrers, a customer's email went to the referrer.
- **Cause.** Of several login columns the best was read, and a tie kept all.
- **Fix.** A tie stops the import, unless the user has given the columns their type.
- **Test.** `CsvRowsTest.stopsWithTheCauseWhenItCannotGoOn`.
