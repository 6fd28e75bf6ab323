# Two email columns of one name were both read

- **Found by** a model testing the clients. Release 0.3.0 has it too.
- **How it showed.** A join of orders with their recipients had the header `email,phone,email,phone`. All 20 buyers were merged with their friends, with exit code 0.
- **Cause.** The [check for repeated columns](two-login-columns.md) looked only at logins.
- **Fix.** Any repeated name that is read stops the import, unless `--column` gives it. Names that differ in more than letter case pass, since exports such as Segment's have one value under several.
- **Test.** `CsvRowsTest.stopsWithTheCauseWhenItCannotGoOn`.
