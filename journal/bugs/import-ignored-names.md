# `import` merged two systems' customers whose names differed

- **Found by** the journal, which [admitted it](import-refuses-ordinary-files.md).
- **It showed** when a file had two systems' equal customer numbers, and only `source` or an unknown column told them apart.
- **Cause:** the checks saw only identifiers, in which that looks like second emails. But most such files also have names.
- **Fix:** `PersonalNames` stops a CSV file in which five IDs or more, and most of those with differing rows, share neither a contact nor a word of their first and last names.
- **Limits:** files without both columns, and JSON, pass as before. A column `name` is not read, since it is often an order's or a screen's.
- **Cost:** up to 55,000 more sampled IDs of each type. A first version took only the lowest numbers, and a tester showed a system above them.
- **Test:** `SameVerdictTest.soIsASecondSystemUnderAnyColumnIfItsCustomersHaveOtherNames` and the next two. The three after those are expected to fail.
