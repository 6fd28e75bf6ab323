# `import` read past a second header with an unnamed column

- **Found by** a model testing the fixes to the connectors.
- **How it showed.** Under `user_id,email`, the header `,email` passed, and its row numbers joined 199 pairs of strangers.
- **Cause.** A lone word "email" was taken for a typed one, as if an unnamed column were empty.
- **Fix.** It passes only if no column that is read would take a number for an ID.
- **Cost and limits.** Beside an empty login, the typed word stops the import, as in 0.5.0.
- **Test.** `CsvRowsTest.stopsAtASecondHeaderWhoseRowNumbersHaveNoName`.
