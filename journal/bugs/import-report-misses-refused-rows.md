# The report called a group whole that had lost a row

- **Found by** a model testing vendors' exports.
- **How it showed.** A group with a refused row had "arrived whole", and one with only refused rows was in no count.
- **Cause.** A refused row kept its group only if it had a login.
- **Fix.** It keeps its group whenever that can be read. The group is `split` unless another row has the same value, and `left_out` if it has no other row.
- **Cost.** None.
- **Tests.** `GroupedRowsTest.theReportHasEveryGroupThatLostARow`.
