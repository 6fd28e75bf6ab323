# `import` misread two titles, a word and a folder's column

- **Found by** a model testing the inputs.
- **Test.** The three tests of `CsvRowsTest` from `goesOnAfterAWordThatSomebodyTypedIntoAForm` on.

| How it showed | Cause | Fix |
|---|---|---|
| One cell "email" ended an import after 5 of 200 rows | `RowShape` took it for another file's header | It is data if no other column that is read has a value. `joe,email` under `login,email` still stops, since `order_id,email` would link orders as logins |
| "[Confidential] Customers" gave "this is a JSON array" | Any bracket meant JSON | A bracket before a word does not |
| "Customers, January 2026" was taken for the header | A title had to be one cell | Above an empty line it only has to be narrower than the header. The error names titles too |
| `--column dt=ts` with `dt=2026-01-31/` gave every row the time 0 | A folder's column passed as present, but was never read | The command refuses it. Reading it would give a repeated import later times, which could undo retractions |
