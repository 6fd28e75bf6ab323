# `import` linked deleted rows

- **Found by** models testing vendors' exports and known issues.
- **How it showed.** A row whose `__operation` was `REMOVED` merged a stranger with a customer. A subfolder of a Delta table, and an Iceberg table's `data` folder, brought deleted people in.
- **Cause.** No check looked at such columns. The search for a table's log went only downwards, and did not know Iceberg.
- **Fix.** `DeletionMarks` stops the import at the first marked row or folder, before anything is sent. Honouring the marks was rejected: a removal takes back other rows, by keys and an order that differ for each tool. Every Parquet file's real path is searched upwards for a log.
- **Cost.** A table that uses such a name for something else needs `--ignore`.
- **Tests.** `DeletedRowsTest`.
