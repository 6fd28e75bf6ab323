# Under a write key `import` missed a shared phone in rarer national forms

- **Found by** a model testing the clients.
- **How it showed.** One login and a guest had a number in E.164. Another login had it as Lithuania's `8 612 34568`, Jersey's `456780` or Colombia's `009 57 321 1234568`. The guest joined the first, with exit code 0.
- **Cause.** A write key cannot read the tenant's region, and [`PhoneReading`](import-phone-in-two-forms.md) tried the habits of only nine regions.
- **Fix.** It also converts a number in each region whose prefixes, by libphonenumber's tables, fit its first digits (`DiallingPrefixes`).
- **Limit.** These further readings count only if the number lies in a range that its country gives out. By length alone, Colombia's carrier codes would make one number of France's `03 12 34 56 78` and `07 12 34 56 78`.
- **Cost.** Under a write key, reading a national number takes up to about twice as long, and one of seven digits, which many regions complete, 0.3 to 0.4 ms instead of 0.04. Both were measured on a busy machine.
- **Test.** `PhoneReadingTest`, which spells two numbers of every region in hundreds of ways and missed 158 before, and those three in `SharedPhonesTest.matchesAnyTwoFormsWhicheverTheGuestHas`.
