# An office's number merged colleagues who came in two files

- **Found by** a model testing the fixes of `import`.
- **How it showed.** One file gave an email and the switchboard, another a login and the switchboard. The two people became one profile.
- **Cause.** [The first fix](import-believes-its-columns.md) asked for a login in files that have that column, and for an email in others. The rule `shared` parts only profiles that have the same one of the two.
- **Fix.** Every file asks for an email.
- **Cost.** A row with a login and no email loses the phone beside its mobile, which is reported as ignored. `--column` keeps it.
- **Test.** `ImportTest.soDoTheyIfTheyComeInTwoFiles`, and two rows of a table in `CsvRowsTest` that had stated the old rule.
