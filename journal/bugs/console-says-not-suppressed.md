# The console said "Not suppressed" of a person who still was

- **Found by** a model that used 0.5.1's console in Chromium.
- **It showed** after "Erase and suppress" on a login with an email. Unsuppressing the email gave a green "Not suppressed", but links stayed `erased`, since the login was suppressed too. A mistyped address got the
  same answer.
- **Cause:** an `unsuppress` was `applied` whether or not it lifted anything, and nothing had told the operator which identifiers the erasure took.
- **Fix:** under the sixth edition its result has `removed`, the number of suppressions that it lifted. It travels in the same place as an erasure's count, so no client needs a new field. The console lists the
  suppressed identifiers right after the erasure, from the members that it read before. That is the last moment at which anybody can, since only hashes are kept.
- **Rejected:** a call that says whether an identifier is suppressed. It would be one more way to test guesses against the floors, and would race with the event.
- **Test:** "an erasure lists what it suppressed, and an unsuppress says what it lifted" in `pages.test.ts`. The model counts lifted suppressions too, so the seeded comparisons cover the number.
