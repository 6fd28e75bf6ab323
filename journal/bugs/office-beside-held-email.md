# `import` merged colleagues by an office number if one's email was held

- **Found by** a model testing the [fix for office numbers](import-office-number-two-files.md). Release 0.3.0 has it too.
- **How it showed.** In one file with `Phone` and `Mobile`, Ann had no login, and customer 17 had her office number and a team address that customer 16 had too. Ann and 17 were merged, with exit code 0. A blocked or retracted address did the same.
- **Cause.** `Switchboards` took an email in the row for an email in the profile. The team address was held, so 17's profile had none, and the rule `shared` let the number join it to Ann's.
- **Fix.** The number is paired with the row's email alone, by an event of its own. An email's profile always has an email, so `shared` applies whatever became of the rest of the row. That event waits for the first one's answer, and is left out if the email may be somebody else's.
- **Rejected.** Without the wait, the second of a couple who share an address would give their number to the first. With the wait alone, a write key would still merge colleagues, since it is not told of a retraction.
- **Cost.** A second event for such rows, and a pause for answers every 10,000 rows. A block or retraction of the email takes the number along. The number is ignored if any other pair of its row is retracted, or, with a write key, held. With a write key, the number beside a retracted email goes to that email.
- **Tests.** In `ImportTest`, `anOfficeNumberBesideAHeldEmailJoinsNoColleagues` and the three after it.
