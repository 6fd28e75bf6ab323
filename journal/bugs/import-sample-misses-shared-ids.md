# `import` missed a few shared IDs in a large file

- **Found by** a model testing known issues.
- **How it showed.** Eight logins that two people each had stopped a file of 2,000 rows, and were merged in one of 250,000.
- **Cause.** The checks of names and brands need only a few clashes, but looked for them in samples of 50,000 IDs.
- **Fix.** Both go through the sort that shared values already used, and see every ID. Their four samples are gone.
- **Cost.** A table with names or a column that may be a brand, and any JSON, needs about 60 bytes a row in the temporary directory.
- **Still sampled** are staff and rounded IDs. They are judged by their share of the file, which a sample gives as well.
- **Tests.** `SameVerdictTest.aFewSharedIdsAreFoundInAFileOfAnySize`, which replaces a test of 25,000 rows.
