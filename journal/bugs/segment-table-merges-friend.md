# Importing Segment's table of an event merged the invited friend into the sender

- **Found by** a model testing the ways in.
- **How it showed.** One row of `invite_sent` joined the friend's whole profile to the sender's login.
- **Cause.** In such a table each property is a plain column, so `properties.email` is `email`, and every row is confirmed.
- **Fix.** Beside `received_at` and `event` and `event_text`, `path` and `url`, or `name` and `context_traits_email`, only `user_id`, `anonymous_id` and the `context_` columns are read.
- **Cost.** A property that is the sender's own must be named with `--column`. So must the `email` of a table of identifies that has the last two. Screens without `context_traits_email` cannot be told from identifies, so [the user is asked](import-believes-its-columns.md).
- **Test.** `CsvRowsTest.thePropertiesInSegmentsTableOfAnEventAreNotTheSenders`.
