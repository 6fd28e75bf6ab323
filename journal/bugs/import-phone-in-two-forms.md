# `import` missed a phone of two logins that was written in two forms

- **Found by** a model testing [the fix for such phones](import-believes-its-columns.md).
- **How it showed.** Two logins and a guest had one number, and the guest joined the first login, with exit code 0. Under a write key it took the spellings `+14155552671` and `(415) 555-2671`. It also showed if one login had the number and the other its `phone_sha256`.
- **Cause.** Each phone had one key, and the forms had different ones. A write key cannot read the tenant's region, and a number was not hashed for the comparison.
- **Fix.** A phone that cannot be read stands for its national digits in any country, and for what it would be if dialled with a usual prefix (`PhoneReading`). If the file has hashes, each number is also compared by the hashes of its usual spellings.
- **Rejected:** comparing the last seven digits, which would take the phone from one guest in ten in a file of a million logins. Reading each phone in every region takes 245 conversions a row.
- **Cost.** Under a write key, a dry run of 400,000 rows with national numbers took 26 to 36 seconds instead of 10 to 17, on a busy machine. With a column of hashes too it took 132, since each number is hashed with every country code.
  None of 800,000 guests lost a phone that was not shared. One does if a login has the same national digits, with no country code, in another country.
- **It left** [rarer national forms](import-phone-in-rare-forms.md).
- **Limit.** Two hashes are matched only if they are equal, and a number only with the hashes of its digits, with or without `+`, country code or a leading 0.
- **Test.** `SharedPhonesTest.matchesAnyTwoFormsWhicheverTheGuestHas`, `butNoNumbersThatOnlyEndAlike` and `aGuestMayHaveAThirdForm`.
