# `import` merges colleagues by an office number if one's email is held (open)

- **Found by** a model testing the [fix for office numbers](bug-import-office-number-two-files.md). Release 0.3.0 has it too.
- **How it showed.** In one file with `Phone` and `Mobile`, Ann had no login, and customer 17 had her office number and a team address that customer 16 had too. Ann and 17 were merged, with exit code 0. A blocked address does the same.
- **Cause.** `Switchboards` takes an email in the row for an email in the profile. The team address is held, so 17's profile has none, and the rule `shared` lets the number join it to Ann's.
- **No fix has been tried.** The import could send a row without that number first, and link the number only if the answer shows that the email was not held. That costs a second event for such rows. Never linking the column would be simpler, but [loses many people's only number](bug-import-believes-its-columns.md).
- **Test.** `ImportTest.anOfficeNumberBesideAHeldEmailJoinsNoColleagues`, expected to fail.
