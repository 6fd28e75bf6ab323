# Shopify's orders joined the customers of one till

- **Found by** a model testing the ways in.
- **How it showed.** Five customers became two profiles.
- **Cause.** `Device ID` is a well-known name, and in that export it is the shop's terminal.
- **Fix.** A well-known name is not read where the other columns show that it is shared, unless the user names it. The same goes for Mixpanel's `$device` and the contacts of Segment's groups. A switchboard in Salesforce's `Phone` cannot be told from the header, and is still read.
- **Test.** `CsvRowsTest.readsAShopsTillOnlyIfItIsNamed`.
