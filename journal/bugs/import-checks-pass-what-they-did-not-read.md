# The checks of `import` passed what they had not read

- **Found by** a model testing the inputs, in seven forms.
- **How it showed.** Strangers merged with exit code 0, though a check stopped a like file: brands with `--column 'Customer ID=shopify_id'`, after 1,000 empty cells, or under `company_id`; cashiers after row 100,000, or beside loyalty cards; models under "Device Name"; another system's logins as JSON Lines.
- **Cause.** Each check chose its own rows, types and formats.
- **Fix.** `AllChecks` shows every row of every format to every check, as one `Person` with all its types. A check remembers a `Sample` by hash, which the order of rows cannot change. Staff are also sought in a sample of pairs, since a few clerks are in no sample of logins. Brands are also sought among the lowest numbers, where a small business meets a large one.
- **Ordinary files.** Unlinks, a group's traits and unconfirmed contacts are no sign of staff. Under a vague name such as `company` or `source`, or beside empty cells, two values must clash in five IDs and in a tenth of the smaller one's.
- **Rejected.** Taking every skipped column for a possible brand: `user_id,kind,email` with a home and a work address for each has the same values. Judging a type only by its values: `email,zip` and `email,crm_id` can be equal too, so a type that is not named like an ID is still refused at two people where an ID takes three logins or six emails.
- **Limits.** Past 200,000 values, one that few people share is found only if its rows are near each other or it is in the sample. The command then says that it has sampled. A column named `device_id`, and a device in JSON, are believed to hold IDs.
- **Cost.** A dry run of a million rows took 20 s for 10 in CSV, and 16 s for 8 in JSON Lines, on a loaded machine. A file of logins with five or more IDs each, and no email or phone, needs `--accept`.
- **Test.** `SameVerdictTest`, and `ImportTest.checksJsonLinesAsItDoesCsv`.
