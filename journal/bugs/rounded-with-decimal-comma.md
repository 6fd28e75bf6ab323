# `6,4001E12` passed for a login

- **Found by** a model testing the import.
- **How it showed.** Customers whose long numbers a spreadsheet had rounded alike were merged, in a locale with a decimal comma.
- **Cause.** The screen for links knew an exponent without a plus sign only after a point.
- **Fix.** It takes a comma too, for every way in.
- **Test.** `LinkScreenTest.namesTheFlaw`.
