# `import` believes that a column's values are one person's

- **Found by** the journal, which admitted it, and reproduced by a model testing the ways in.
- **How it showed.** A named column such as `Plan`, or one with a recurring filler, joined everybody who had that value. Two files whose systems both have a customer 17 merge those two. Colleagues with one switchboard in `Phone` are merged if one has no email or login.
- **Cause.** A row is its sender's word that its values belong together, and 0.3.0 dropped the check for values that strangers share.
- **Fix.** That check is back, with its thresholds, for each named column of a type that the rules do not know. Such a file is read twice, and a pipe is copied first. `--accept` vouches for a column.
- **Fix for screens.** A [table of screens](segment-table-merges-friend.md) can have just the columns of one of identifies, so the import stops and asks. Skipping the columns would have dropped every email of a table of identifies, with exit code 0.
- **Fix for switchboards.** A phone beside a column of mobiles is linked only in rows that have an email, [in every file](import-office-number-two-files.md). The rule `shared` then keeps all such rows apart. Skipping that column was rejected: HubSpot exports both, and the plain one is often a person's only number. It costs the phone of a row that lacks an email, which is reported as ignored.
- **Fix for two systems.** `LoginSample` looks up a sample of the file's logins, and refuses the file if five or more, and most, have only other emails in the tenant. It costs a second pass and about 200 lookups, and `--new-emails` for a file of nothing but changed addresses.
- **Fix for a phone of two logins.** Such a file does show that the number is shared, so `SharedPhones` leaves it out of the rows that have no login. It costs one more pass over a file with logins and phones, and up to 32 MB. A household's guest orders no longer join its first login by phone. The first version left office numbers alone, and a tester showed that they still joined a guest. Two more holes were [other forms of one number](import-phone-in-two-forms.md) and [numbers that are not linked](import-unread-phone-not-counted.md).
- **Fix for models beside IDs.** A tester found that the check of a `device` column did not run in `idfv,device`, since it told people apart only by another type. A value that looks like a device's ID now counts too. IDs of under 14 characters still do not.
- **No fix** is possible for what remains. A few rows from a second system are byte for byte what the first exports after changes of address, and rows without emails give nothing to compare. A login with a phone, and an email with that phone, are what one person's two rows look like, and joining them is the purpose of an import. The importer and the rules see nothing but those bytes, so whatever keeps the strangers apart splits that person. Sending a conflicting email unconfirmed does not help: it would hold every true change of address. Nor does counting emails: several with one phone are also one guest's addresses.
- **Open, though possible:** the logins are not compared under a write key, which cannot read, past the first 64 KiB of a pipe, or in JSON Lines.
- **Test.** `SharedValuesTest`, `SharedPhonesTest`, `CsvRowsTest` and `ImportTest`. Two tests of the last are expected to fail.
- **Settled in 0.5.0.** The two stories that remain are twins, and [the manual](../../docs/integrations.md#file-import) states them as rules: `17,ines@` then `17,omar@` is also a change of address, and `,ines@,P` then `omar,,P` is also one customer. The search for shared phones and the handling of office numbers [are gone](../misleading-inputs.md).
