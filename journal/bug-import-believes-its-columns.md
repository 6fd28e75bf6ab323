# `import` believes that a column's values are one person's (partly open)

- **Found by** the journal, which admitted it, and reproduced by a model testing the ways in.
- **How it showed.** A named column such as `Plan`, or one with a recurring filler, joined everybody who had that value. Two files whose systems both have a customer 17 merge those two. Colleagues with one switchboard in `Phone` are merged if one has no email or login.
- **Cause.** A row is its sender's word that its values belong together, and 0.3.0 dropped the check for values that strangers share.
- **Fix.** That check is back, with its thresholds, for each named column of a type that the rules do not know. Such a file is read twice, and a pipe is copied first. `--accept` vouches for a column.
- **No fix** is possible for the other two from the file alone. The first pair of files is byte for byte what one system exports before and after a change of address, and the second is one person on two rows. Likewise a [table of screens](bug-segment-table-merges-friend.md) can have just the columns of one of identifies. The user has to say, with `--column` or `--ignore`.
- **Test.** `SharedValuesTest`, `ImportTest.sendsNothingOfAFileWithANamedColumnThatWouldMergeStrangers`, and three that are expected to fail: two in `ImportTest`, and `CsvRowsTest.norAreThoseInATableOfScreensWithoutContext`.
