# A refused row hid that an old profile was several people

`import --group-by` links no group that has more logins than the policy allows. It counted only the rows that it could send.
If a spreadsheet had rounded one of two logins to `4.15556E+09`, or that row's time was unreadable, both people's emails and
cookies went to the other login, and the report said that the group had arrived whole.

A refused row now keeps its group and login, if it has both, and that login counts. `GroupedRowsTest` has the cases.

Two logins that were rounded to the same text still count as one. A value that a link leaves out, such as `guest`, does not
count, since it shows no second person. A refused row of another type does not mark its group in the report, but is listed by
its line, and makes the exit code 3.
