# `import` vouched for every row

- **How it showed.** Two systems' customer 17 became one person with two emails, from two files or from one. `import` exited with 0 and reported nothing.
- **Cause.** Each CSV row was a confirmed link, which turned off the rule that holds a second email or phone. Checks of the file stood in for that rule. They sample, and need at least five clashes, so each new kind of file got another check.
- **Fix.** Rows are plain links unless `--confirmed` is given. The summary counts the pairs held as `unconfirmed`, and names the option. A confirmed link counts even after a plain one of the same time, so the same file can simply come again.
- **Devices.** Any device value that 20 cookies share stops the import, in any column and in JSON. `ShortDeviceIds` went, which weighed the lengths of values to tell models from IDs. In a column that may hold models, five cookies now suffice unless the value is a long or a hex ID. So a kiosk, or a short ID with five cookies in a column named just `device`, needs `--accept`.
- **Cost.** A file of changed addresses needs the option. A shared number still joins both people's cookies and cards, since it is one identifier.

## The other checks stay

The first guess was that the checks for staff, brands and names were now needless, since their evidence is a login with several emails.

| Option | 12 sales of one clerk, each with an email and a cookie |
|---|---|
| Leave it to the rules | The clerk gets the first customer's email and all 12 cookies |
| Keep judging a table's row as one person's (chosen) | Nothing is sent, as before |

The rules hold only second emails and phones. The checks are also the last guard for a user who follows the summary's advice. `Row.claimsContacts` says what they judge.

- **Tests.** `ImportedStrangersTest`, `SharedValuesTest.noDeviceMayHaveTwentyCookies`, `SameVerdictTest.unlistedModelsAreFoundInAColumnOfIds`.
