# A file that was cut inside its last column joined strangers

- **Found by** the [journal](short-row.md), which admitted it.
- **How it showed.** Under `email,login`, a cut turned login 1207 into 12, who gained a stranger's email.
- **Cause.** The row has all its cells, and a file need not end in a line break.
- **Fix.** `CutEnd` refuses a last row without a line break if it ends in an ID that is shorter than each of the 20 to 100 above it, and has their kinds of character. A first version went by length alone, and refused a whole word.
- **Limits.** A cut ID that is as long as some ID just above it still passes, as does one in a file of under 21 rows, and a cut email. Such a file can be byte for byte a whole one.
- **Cost.** A whole file whose last ID happens to be the shortest needs a line break.
- **In 0.6.0** it is enough that one of those IDs is longer. The first rule let a cut login 12 pass if login 17 was among them. The refusal costs one row, names its remedy, and never
  hits a file whose IDs are in order or of one length. `CsvRowsTest.refusesACutLoginThatIsAsLongAsOneAbove` failed before. A cut email still passes (`refusesACutEmail`).
- **Test.** `CsvRowsTest.refusesALastRowThatIsCutInsideItsLogin`.
